// Signs in, polls each resource independently, and renders the page from their latest values.

import {Resource, closeSession, getToken, openSession} from './api.js';
import {createUnknownView, isFinal, renderChange} from './changes.js';
import {getElement, setChildren} from './dom.js';
import {renderHistory} from './history.js';
import {renderImpact} from './impact.js';
import {renderLatency} from './latency.js';
import {renderLease, renderNodes} from './nodes.js';
import {renderPartitions} from './partitions.js';
import {renderInvalidRows, renderSlowShards} from './shards.js';
import {renderTimeline} from './timeline.js';

const UPDATE_INTERVAL_MILLIS = 250;

const resources = {
  ping: new Resource(1_000, 4_000, updatePage),
  history: new Resource(1_000, 8_000, renderPage),
  change: new Resource(1_000, 8_000, renderPage),
  impact: new Resource(2_000, 10_000, renderPage),
  writes: new Resource(1_000, 8_000, renderPage),
  cluster: new Resource(4_000, 15_000, renderPage),
};
const {ping, history, change, impact, writes, cluster} = resources;
const main = document.querySelector('main');
const emptyMain = main.cloneNode(true);

let historyPageIndex = 0;
let defaultChangeId = null;
let newestChangeId = null;
let renderedStaleness = '';

const getLinkedChangeId = () => new URLSearchParams(location.hash.slice(1)).get('change');
const getSelectedChangeId = () => getLinkedChangeId() ?? defaultChangeId;
const isStale = (resource) => resource.isStale || ping.isStale;
const getCurrentValue = (resource) => (isStale(resource) ? null : resource.value);
const isRetaining = ({id, retention, controls}) => retention?.reverseId === id && controls.postponed;
const getStaleness = () => Object.values(resources).map(isStale).join();

/** Prefers a running change, except one that only awaits `revert`. Its outcome stays selected until another change is submitted. */
function selectDefaultChange({changes, activeChanges}) {
  const activeIds = activeChanges.filter((status) => !isRetaining(status)).map(({id}) => id);
  const newestId = historyPageIndex === 0 ? (changes.find((status) => !isRetaining(status))?.id ?? null) : newestChangeId;
  if (!activeIds.includes(defaultChangeId)) {
    defaultChangeId = activeIds[0] ?? (newestId === newestChangeId ? defaultChangeId : newestId);
  }
  newestChangeId = newestId;
}

function pollResources() {
  if (history.value) {
    selectDefaultChange(history.value);
  }
  const changeId = getSelectedChangeId();
  ping.pollPath('api/ping');
  history.pollPath(`api/history/${historyPageIndex}`);
  change.pollPath(changeId === null ? null : `api/changes/${encodeURIComponent(changeId)}`);
  impact.pollPath(changeId === null ? null : `api/impact/${encodeURIComponent(changeId)}`);
  writes.pollPath('api/writes');
  cluster.pollPath('api/cluster');
}

/** Sends the due requests, and renders if a resource has become stale or current. */
function updatePage() {
  if (main.hidden) {
    return;
  }
  if (getToken() === null) {
    showLogin('The session has expired.');
    return;
  }
  pollResources();
  if (renderedStaleness !== getStaleness()) {
    renderPage();
  }
}

function renderPage() {
  if (main.hidden || getToken() === null) {
    return;
  }
  pollResources();
  renderedStaleness = getStaleness();
  const view = getSelectedView();
  for (const panel of main.querySelectorAll('[data-source]')) {
    panel.classList.toggle('stale', isStale(resources[panel.dataset.source]));
    panel.hidden = panel.dataset.source === 'change' && change.value === null;
  }
  setChildren('errors', describeErrors());
  renderChange(view, getCurrentValue(cluster));
  if (change.value) {
    renderSlowShards(view);
    renderInvalidRows(view);
    renderPartitions(view);
    renderTimeline(view);
  }
  renderHistory(history.value, historyPageIndex, isStale(history), getSelectedChangeId());
  const currentImpact = change.value && getCurrentValue(impact);
  renderImpact(currentImpact, change.value && !isFinal(change.value.status));
  renderLatency(writes.value, isStale(writes), change.value, currentImpact);
  renderNodes(cluster.value, isStale(cluster), cluster.updateMillis);
  renderLease(isStale(change) ? null : getCurrentValue(history)?.lease, getCurrentValue(cluster));
}

function getSelectedView() {
  const changeId = getSelectedChangeId();
  return isStale(changeId === null ? history : change) ? createUnknownView(changeId, change.value) : change.value;
}

function describeErrors() {
  const causes = ping.isStale
    ? [ping.error ?? `the gateway at ${location.host} is not responding`]
    : Object.values(resources).filter(isStale).map(({error}) => error ?? 'a response is overdue');
  return [...new Set(causes)].map((cause) => `Not current: ${cause}.`).join('\n');
}

function setSignedIn(isSignedIn) {
  getElement('login').hidden = isSignedIn;
  getElement('sign-out').hidden = main.hidden = !isSignedIn;
  renderPage();
}

function showLogin(message) {
  setSignedIn(false);
  Object.values(resources).forEach((resource) => resource.pollPath(null));
  historyPageIndex = 0;
  main.replaceChildren(...emptyMain.cloneNode(true).childNodes);
  document.title = 'Lockstep';
  setChildren('lease');
  setChildren('login-error', message);
  getElement('login').elements.password.focus();
}

getElement('login').addEventListener('submit', async (event) => {
  event.preventDefault();
  try {
    await openSession(Object.fromEntries(new FormData(event.target)));
    event.target.reset();
    setSignedIn(true);
  } catch (error) {
    setChildren('login-error', error.message);
  }
});

getElement('sign-out').addEventListener('click', () => {
  closeSession();
  showLogin('');
});

main.addEventListener('click', ({target}) => {
  if (target.matches('a')) {
    getElement('top').focus();
    scrollTo(0, 0);
  } else if (target.dataset.pageStep) {
    historyPageIndex += Number(target.dataset.pageStep);
  } else if (target.dataset.search) {
    getElement('partition-search').value = target.dataset.search;
  }
  renderPage();
});
main.addEventListener('input', renderPage);
addEventListener('hashchange', renderPage);
addEventListener('resize', renderPage);
document.addEventListener('visibilitychange', renderPage);
setInterval(updatePage, UPDATE_INTERVAL_MILLIS);

if (getToken() === null) {
  showLogin('');
} else {
  setSignedIn(true);
}
