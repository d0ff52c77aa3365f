// Node health by role, and the list of what is unhealthy.

import {createElement, formatConstant, setChildren} from './dom.js';

const ROLES = ['gateway', 'metadata', 'coordinator', 'shard'];
const HEALTHY_REPLICA_STATES = ['PRIMARY', 'STREAMING'];

export function renderNodes({nodes, shards}) {
  const downNodes = nodes.filter((node) => !node.up);
  const unhealthyReplicas = shards
    .flatMap((shard) => shard.replicas)
    .filter(({status}) => status && !HEALTHY_REPLICA_STATES.includes(status.state));
  const degradedNames = new Set(unhealthyReplicas.map((replica) => replica.node));
  const problems = [
    ...shards
      .filter((shard) => !shard.replicas.some(({status}) => status?.state === 'PRIMARY'))
      .map((shard) => `shard ${shard.id} has no reachable primary`),
    ...downNodes.map((node) => `${node.name} is down`),
    ...unhealthyReplicas.map(describeReplica),
  ];
  const rows = ROLES.flatMap((role) => {
    const badges = nodes
      .filter((node) => node.role === role)
      .map((node) => createBadge(node, degradedNames.has(node.name)));
    return [createElement('dt', {}, role), createElement('dd', {}, ...badges)];
  });
  setChildren('node-note', `${nodes.length - downNodes.length} of ${nodes.length} up`);
  setChildren('nodes', ...rows);
  setChildren('problems', ...problems.map((text) => createElement('li', {}, text)));
}

function describeReplica({node, status}) {
  const cause = status.problem ? `: ${status.problem}` : '';
  return `the replica of shard ${status.shardId} on ${node} is ${formatConstant(status.state)}${cause}`;
}

function createBadge(node, isDegraded) {
  const health = getHealth(node, isDegraded);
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
