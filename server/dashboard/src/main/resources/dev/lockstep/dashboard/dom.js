// Element construction and formatting. Strings always become text nodes, never markup.

const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';
const MAX_UNDATED_AXIS_MILLIS = 12 * 3_600_000;

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

function fillElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

export function createRow(...cells) {
  return createElement('tr', {}, ...cells.map((cell) => createElement('td', {}, cell)));
}

export function createFigure([label, value]) {
  return createElement('div', {}, createElement('dt', {}, label), createElement('dd', {}, value));
}

/** Replaces the children only if they differ, which preserves focus and selection. */
export function setChildren(id, ...children) {
  const element = getElement(id);
  const replacement = fillElement(element.cloneNode(), {}, children);
  if (!element.isEqualNode(replacement)) {
    element.replaceChildren(...replacement.childNodes);
  }
}

/** Sets one SVG unit to one pixel, so that labels keep their size, and returns the width. */
export function resizeChart(id, height) {
  const chart = getElement(id);
  chart.setAttribute('height', height);
  return chart.clientWidth;
}

/** Returns the linear function that maps the domain to the range, clamped to the range. */
export function createScale([domainStart, domainEnd], [rangeStart, rangeEnd]) {
  return (value) => {
    const fraction = (value - domainStart) / (domainEnd - domainStart || 1);
    return rangeStart + Math.min(1, Math.max(0, fraction)) * (rangeEnd - rangeStart);
  };
}

/** Returns labels for the start, middle and end of a time axis. */
export function createTimeLabels(startMillis, endMillis, scaleX, y) {
  return ['start', 'middle', 'end'].map((anchor, index) => {
    const time = startMillis + ((endMillis - startMillis) * index) / 2;
    const label = endMillis - startMillis > MAX_UNDATED_AXIS_MILLIS ? formatDateTime(time) : formatTime(time);
    return createSvgElement('text', {x: scaleX(time), y, 'text-anchor': anchor}, label);
  });
}

export const formatCount = (count) => Math.round(count).toLocaleString('en-US');
export const formatMillis = (millis) => (millis < 100 ? `${millis.toFixed(1)} ms` : `${formatCount(millis)} ms`);
export const formatConstant = (name) => name.toLowerCase().replaceAll('_', ' ');
export const formatTime = (time) => new Date(time).toLocaleTimeString([], {hourCycle: 'h23'});

export function formatDateTime(time) {
  return new Date(time).toLocaleString([], {dateStyle: 'medium', timeStyle: 'short', hourCycle: 'h23'});
}

export function formatDuration(seconds) {
  const minutes = Math.floor(seconds / 60);
  if (minutes >= 60) {
    return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  }
  return `${minutes > 0 ? `${minutes} min ` : ''}${Math.floor(seconds % 60)} s`;
}
