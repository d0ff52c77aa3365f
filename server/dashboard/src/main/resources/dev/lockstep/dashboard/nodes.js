// Node health by role, and the list of what is unhealthy.

import {createElement, formatConstant, formatDuration, formatTime, setChildren} from './dom.js';

const ROLES = ['gateway', 'metadata', 'coordinator', 'shard'];
const HEALTHY_REPLICA_STATES = ['PRIMARY', 'STREAMING'];

export function renderLease(lease, cluster) {
  const holder = cluster?.nodes.find(({name}) => name === lease?.holder);
  setChildren('lease', holder ? `epoch ${lease.epoch}, lease granted to ${holder.name}${holder.up ? '' : ', which is down'}` : '');
}

export function describeBlockedOperation({shardId, changeId, action, ageMillis, reason}) {
  return `shard ${shardId} is BLOCKED for ${formatDuration(ageMillis / 1000)} in ${action} of ${changeId}: ${reason}`;
}

export function renderNodes(cluster, isStale, updateMillis) {
  const {nodes = [], shards = []} = cluster ?? {};
  const downNodes = nodes.filter((node) => !node.up);
  const unhealthyReplicas = shards
    .flatMap((shard) => shard.replicas)
    .filter(({status}) => status && !HEALTHY_REPLICA_STATES.includes(status.state));
  const degradedNames = new Set(unhealthyReplicas.map((replica) => replica.node));
  const problems = [
    ...shards
      .filter((shard) => !shard.replicas.some(({status}) => status?.state === 'PRIMARY'))
      .map((shard) => `shard ${shard.id} has no reachable primary`),
    ...shards
      .filter((shard) => shard.unprovenCopy)
      .map((shard) => `no remaining copy of shard ${shard.id} provably has every write`),
    ...nodes.flatMap((node) => node.blocked).map(describeBlockedOperation),
    ...nodes.filter((node) => node.problem).map((node) => `${node.name}: ${node.problem}`),
    ...downNodes.map((node) => `${node.name} is down`),
    ...unhealthyReplicas.map(describeReplica),
  ];
  const rows = ROLES.flatMap((role) => {
    const badges = nodes
      .filter((node) => node.role === role)
      .map((node) => createBadge(node, isStale ? 'unknown' : getHealth(node, degradedNames.has(node.name))));
    return [createElement('dt', {}, role), createElement('dd', {}, ...badges)];
  });
  const versions = new Set(nodes.filter((node) => node.up).map((node) => node.version ?? 'unknown'));
  const summary = `${nodes.length - downNodes.length} of ${nodes.length} up at ${formatTime(updateMillis)},` +
    ` version ${[...versions].join(' and ')}`;
  setChildren('node-note', cluster === null || isStale ? 'unknown' : summary);
  setChildren('nodes', ...rows);
  setChildren('problems', ...(isStale ? [] : problems).map((text) => createElement('li', {}, text)));
}

function describeReplica({node, status}) {
  const cause = status.problem ? `: ${status.problem}` : '';
  return `the replica of shard ${status.shardId} on ${node} is ${formatConstant(status.state)}${cause}`;
}

function createBadge(node, health) {
  const label = node.name.replace(`${node.role}-`, '') + (health === 'up' ? '' : ` ${health}`);
  return createElement('span', {class: `badge ${health}`, title: node.name}, label);
}

function getHealth(node, isDegraded) {
  if (!node.up) {
    return 'down';
  }
  if (isDegraded) {
    return 'degraded';
  }
  return node.leader ? 'leader' : 'up';
}
