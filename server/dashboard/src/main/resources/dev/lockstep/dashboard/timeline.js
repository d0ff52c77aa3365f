// The timeline of a change: one band per coordinator epoch and one marker per event.

import {
  createRow,
  createScale,
  createSvgElement,
  createTimeLabels,
  formatConstant,
  formatTime,
  resizeChart,
  setChildren,
} from './dom.js';

const MARGIN = 6;
const HEIGHT = 64;
const MIN_LABELLED_BAND_WIDTH = 62;

export function renderTimeline({status, startMillis, endMillis}) {
  const {events} = status;
  const scaleX = createScale([startMillis, endMillis], [MARGIN, resizeChart('timeline', HEIGHT) - MARGIN]);
  const epochStarts = events.filter((event, index) => event.epoch !== events[index - 1]?.epoch);
  const bands = epochStarts.flatMap(({epoch, timestampMillis}, index) => {
    const bandEndMillis = epochStarts[index + 1]?.timestampMillis ?? endMillis;
    return createBand(epoch, scaleX(timestampMillis), scaleX(bandEndMillis));
  });
  const markers = events.map((event) => createMarker(event, scaleX(event.timestampMillis), status));
  setChildren('timeline', ...bands, ...markers, ...createTimeLabels(startMillis, endMillis, scaleX, 55));
  setChildren('events', ...events.toReversed().map(createEventRow));
}

function createBand(epoch, left, right) {
  const width = Math.max(1, right - left - 2);
  const label = width >= MIN_LABELLED_BAND_WIDTH ? `epoch ${epoch}` : '';
  return [
    createSvgElement('rect', {class: 'change-interval', x: left, y: 2, width, height: 24, rx: 3}),
    createSvgElement('text', {x: left + 6, y: 18}, label),
  ];
}

function createMarker({kind, detail}, x, status) {
  return createSvgElement(
    'circle',
    {class: kind === 'DECIDED' ? status.state : kind, cx: x, cy: 34, r: 5},
    createSvgElement('title', {}, `${formatConstant(kind)} ${detail}`),
  );
}

function createEventRow({timestampMillis, epoch, kind, detail}) {
  return createRow(formatTime(timestampMillis), `epoch ${epoch}`, formatConstant(kind), detail);
}
