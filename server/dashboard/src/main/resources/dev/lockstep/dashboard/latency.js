// The write latency chart. Its axis is logarithmic, so that one stall does not flatten the rest.

import {createScale, createSvgElement, createTimeLabels, formatCount, getElement, resizeChart, setChildren} from './dom.js';
import {MIN_COMPLETE_COVERAGE} from './impact.js';

const PLOT = {left: 62, rightMargin: 4, top: 8, bottom: 208, height: 230};
const ERROR_WINDOW_MILLIS = 60_000;

const countSuccesses = (point) => Math.max(0, point.writeCount - point.failedCount);

/** `impact` is null unless the selected change's history is current. */
export function renderLatency(series, isStale, selectedView, impact) {
  const isKnown = !isStale && series?.points.length > 0;
  setChildren('write-note', isKnown ? describeLatestPoint(series) : 'unknown');
  setChildren('write-problems', isKnown ? describeProblems(series.points) : '');
  const range = getElement('latency-range');
  range.hidden = impact === null;
  const points = (impact && range.value === 'change' ? impact : series)?.points ?? [];
  renderChart(points, selectedView, impact);
}

function renderChart(points, selectedView, impact) {
  const activePoints = points.filter(countSuccesses);
  const problemPoints = points.filter((point) => point.failedCount > 0 || point.blockedCount > 0);
  const right = resizeChart('latency', PLOT.height) - PLOT.rightMargin;
  if (activePoints.length === 0 && problemPoints.length === 0) {
    resizeChart('latency', 0);
    setChildren('latency');
    return;
  }
  const timeRange = [points[0].timeMillis, points.at(-1).timeMillis];
  const minExponent = Math.floor(Math.log10(Math.min(1, ...activePoints.map((point) => point.p50Millis))));
  const maxExponent = Math.ceil(Math.log10(Math.max(10, impact?.budgetMillis ?? 0, ...activePoints.map((point) => point.p99Millis))));
  const scaleX = createScale(timeRange, [PLOT.left, right]);
  const scaleExponent = createScale([minExponent, maxExponent], [PLOT.bottom, PLOT.top]);
  const exponents = Array.from({length: maxExponent - minExponent + 1}, (_, index) => minExponent + index);
  setChildren(
    'latency',
    ...(selectedView ? [createInterval(selectedView, scaleX)] : []),
    ...exponents.flatMap((exponent) => createGridLine(10 ** exponent, scaleExponent(exponent), right)),
    ...problemPoints.map((point) => createMarker(point, point.failedCount > 0 ? 'FAILED' : 'degraded', 0, scaleX)),
    ...points
      .filter((point) => point.coverage < MIN_COMPLETE_COVERAGE)
      .map((point) => createMarker(point, 'incomplete', PLOT.bottom - PLOT.top, scaleX)),
    ...[['budget', impact?.budgetMillis], ['baseline', impact?.before.p99Millis]]
      .filter(([, millis]) => millis)
      .map(([name, millis]) => createReferenceLine(name, scaleExponent(Math.log10(millis)), right)),
    ...['p50', 'p99'].map((quantile) => createCurve(points, quantile, scaleX, scaleExponent)),
    ...createTimeLabels(...timeRange, scaleX, PLOT.bottom + 18),
  );
}

function describeLatestPoint({points, answeredGatewayCount, gatewayCount}) {
  const point = points.at(-1);
  const rate = countSuccesses(point)
    ? `${formatCount(countSuccesses(point))} writes/s, p50 ${point.p50Millis.toFixed(1)} ms,` +
      ` p99 ${point.p99Millis.toFixed(1)} ms`
    : 'no successful write in the last second';
  const summary = point.failedCount > 0 ? `${rate}, ${formatCount(point.failedCount)} failed` : rate;
  return answeredGatewayCount === gatewayCount
    ? summary
    : `${summary} (${answeredGatewayCount} of ${gatewayCount} gateways)`;
}

function describeProblems(points) {
  const {blockedCount, timeMillis} = points.at(-1);
  const recentPoints = points.filter((point) => point.timeMillis > timeMillis - ERROR_WINDOW_MILLIS);
  const failedCount = recentPoints.reduce((sum, point) => sum + point.failedCount, 0);
  const countsByState = new Map();
  for (const [state, count] of recentPoints.flatMap((point) => Object.entries(point.errorCounts))) {
    countsByState.set(state, (countsByState.get(state) ?? 0) + count);
  }
  const errors = [...countsByState].map(([state, count]) => `${state} (${formatCount(count)})`).join(', ');
  return [
    blockedCount > 0 && `Writes waiting for over 1 s: ${formatCount(blockedCount)}`,
    failedCount > 0 && `Failed writes in the last minute: ${formatCount(failedCount)}`,
    errors && `Errors of all statements in the last minute, by SQLSTATE: ${errors}`,
  ].filter(Boolean).join('\n');
}

function createMarker({timeMillis, secondCount}, className, y, scaleX) {
  const x = scaleX(timeMillis - 1000 * secondCount);
  const width = Math.max(2, scaleX(timeMillis) - x);
  return createSvgElement('rect', {class: className, x, y, width, height: PLOT.top});
}

function createReferenceLine(name, y, right) {
  return createSvgElement('path', {class: `reference ${name}`, d: `M${PLOT.left},${y.toFixed(1)}H${right}`});
}

function createInterval({startMillis, endMillis}, scaleX) {
  return createSvgElement('rect', {
    class: 'change-interval',
    x: scaleX(startMillis),
    y: PLOT.top,
    width: scaleX(endMillis) - scaleX(startMillis),
    height: PLOT.bottom - PLOT.top,
  });
}

function createGridLine(millis, y, right) {
  const label = millis >= 1000 ? `${millis / 1000} s` : `${millis.toLocaleString('en-US')} ms`;
  return [
    createSvgElement('line', {x1: PLOT.left, x2: right, y1: y, y2: y}),
    createSvgElement('text', {x: PLOT.left - 6, y: y + 4, 'text-anchor': 'end'}, label),
  ];
}

/** A period without a successful write is a gap in the curve. */
function createCurve(points, quantile, scaleX, scaleExponent) {
  const segments = points.map((point, index) => {
    if (countSuccesses(point) === 0) {
      return '';
    }
    const y = scaleExponent(Math.log10(point[`${quantile}Millis`]));
    const position = `${scaleX(point.timeMillis).toFixed(1)},${y.toFixed(1)}`;
    return index > 0 && countSuccesses(points[index - 1]) ? `L${position}` : `M${position}h0`;
  });
  return createSvgElement('path', {class: quantile, d: segments.join('')});
}
