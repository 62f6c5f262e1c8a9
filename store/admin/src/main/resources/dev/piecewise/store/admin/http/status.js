"use strict";
// Draws status.json. All text goes in as text nodes, never as markup.

const REFRESH_MILLIS = 2000;
const PATIENCE_MILLIS = 30000;
const MOST_ROWS = 25;
const MOST_PROBLEMS = 4;
const MOST_NAMED = 8;
const MOST_CELLS = 1024;
const FEW_CELLS = 64;
const WORST_FIRST = ["down", "unavailable", "recovering", "degraded", "moving", "up", "healthy"];

const byId = (id) => document.getElementById(id);
const rank = (item) => WORST_FIRST.indexOf(item.state);
const worstFirst = (items) => items.toSorted((a, b) => rank(a) - rank(b));
const counted = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;
let cluster;

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

function say(state, text) {
  Object.assign(byId("verdict"), { className: state, textContent: text });
}

function drawVerdict() {
  const { shards, nodes } = cluster;
  for (const [items, noun, state, severity] of [
    [shards, "shard", "unavailable", "unavailable"],
    [shards, "shard", "degraded", "degraded"],
    [nodes, "node", "down", "degraded"],
    [nodes, "node", "recovering", "degraded"],
  ]) {
    const count = items.filter((item) => item.state === state).length;
    if (count > 0) {
      return say(severity, `${count} of ${counted(items.length, noun)} ${count === 1 ? "is" : "are"} ${state}.`);
    }
  }
  say("healthy", "Every shard serves, and every node is up.");
}

function drawFacts() {
  byId("facts").textContent = [
    `Directory: ${cluster.directory_state}, on nodes ${cluster.directory_replicas.join(", ")}, leader ${cluster.directory_leader ?? "none"}`,
    `Witnesses: ${cluster.witnesses.map((it) => `${it.address} (${it.state})`).join(", ")}`,
    `Votes in doubt: ${cluster.in_doubt}`,
  ].join(" · ");
}

function drawProblems() {
  const problem = (state, subject, { reason, cure }) =>
    element("p", `problem ${state}`, element("strong", "", subject), ` ${reason} ${cure}`);
  const problems = [];
  if (cluster.orphaned > 0) {
    const advice = { reason: "Their keys stay locked.", cure: "Run status for the cure." };
    problems.push(problem("unavailable", `${counted(cluster.orphaned, "vote")} cannot be resolved.`, advice));
  }
  if (cluster.directory_diagnosis) {
    const state = cluster.directory_state;
    problems.push(problem(state, `The directory: ${state}.`, cluster.directory_diagnosis));
  }
  const ill = worstFirst(cluster.shards.filter((shard) => shard.diagnosis));
  const groups = [...Map.groupBy(ill, (shard) => shard.state + JSON.stringify(shard.diagnosis)).values()];
  for (const alike of groups.slice(0, MOST_PROBLEMS)) {
    const ids = alike.slice(0, MOST_NAMED).map((shard) => shard.id).join(", ");
    const more = alike.length > MOST_NAMED ? ` and ${alike.length - MOST_NAMED} more` : "";
    const { state, diagnosis } = alike[0];
    problems.push(problem(state, `Shard${alike.length > 1 ? "s" : ""} ${ids}${more}: ${state}.`, diagnosis));
  }
  if (groups.length > MOST_PROBLEMS) {
    const rest = groups.slice(MOST_PROBLEMS).flat().length;
    problems.push(element("p", "", `And ${counted(rest, "more shard")}. Point at a shard's state below for its cause.`));
  }
  if (cluster.witness_problem) problems.push(problem("degraded", "The witnesses.", cluster.witness_problem));
  byId("problems").replaceChildren(...problems);
}

// Beyond MOST_CELLS, a cell stands for several neighbours, and shows the worst of them.
function drawMap(noun, items) {
  const states = Map.groupBy(worstFirst(items), (item) => item.state);
  byId(`${noun}-counts`).replaceChildren(
    ...[...states].map(([state, alike]) => element("span", `badge ${state}`, `${alike.length} ${state} `)));
  const step = Math.ceil(items.length / MOST_CELLS);
  const cells = [];
  for (let first = 0; first < items.length; first += step) {
    const worst = worstFirst(items.slice(first, first + step))[0];
    const cell = element("span", worst.state);
    cell.title = `${noun} ${worst.id}: ${worst.state}${step > 1 ? ` (the worst of ${step})` : ""}`;
    cell.onclick = () => {
      byId("filter").value = `${noun} ${worst.id}`;
      drawTables();
    };
    cells.push(cell);
  }
  byId(`${noun}-map`).classList.toggle("few", items.length <= FEW_CELLS);
  byId(`${noun}-map`).replaceChildren(...cells);
}

function matching(query) {
  const { nodes, shards } = cluster;
  const [, noun, number] = query.match(/^(node|shard)? *(\d+)$/) ?? [];
  const id = Number(number);
  const has = (item) => item.id === id;
  if (noun === "node") return [nodes.filter(has), shards.filter((shard) => shard.replicas.includes(id))];
  if (noun === "shard") {
    const replicas = shards.find(has)?.replicas ?? [];
    return [nodes.filter((node) => replicas.includes(node.id)), shards.filter(has)];
  }
  const mentions = (item) => [item.state, item.client, item.peer, item.zone].join(" ").toLowerCase().includes(query);
  return [nodes, shards].map((items) => items.filter(number ? has : mentions));
}

function drawTable(noun, items, columns) {
  const row = (tag, cells) => element("tr", "", ...cells.map((cell) => element(tag, "", cell ?? "–")));
  const shown = worstFirst(items).slice(0, MOST_ROWS);
  const all = counted(items.length, noun);
  byId(`${noun}s`).replaceChildren(
    element("caption", "", shown.length < items.length ? `${shown.length} of ${all}, worst first` : all),
    element("thead", "", row("th", Object.keys(columns))),
    element("tbody", "", ...shown.map((item) => row("td", Object.values(columns).map((cell) => cell(item))))));
}

function stateOf(item) {
  const notes = ["drained", "disk_hung", "old_disk", "waiting", "pinned"].filter((flag) => item[flag]);
  const badge = element("span", `badge ${item.state}`, [item.state, ...notes].join(", ").replaceAll("_", " "));
  badge.title = item.diagnosis ? `${item.diagnosis.reason} ${item.diagnosis.cure}` : "";
  return badge;
}

function drawTables() {
  const [nodes, shards] = matching(byId("filter").value.trim().toLowerCase());
  const held = Map.groupBy(cluster.shards.flatMap((shard) => shard.replicas), (id) => id);
  const led = Map.groupBy(cluster.shards, (shard) => shard.leader);
  drawTable("node", nodes, {
    Node: (node) => node.id,
    State: stateOf,
    ...(cluster.nodes.some((node) => node.zone) && { Zone: (node) => node.zone }),
    Client: (node) => node.client,
    HTTP: (node) => node.http && Object.assign(element("a", "", node.http), { href: `http://${node.http}/` }),
    Holds: (node) => held.get(node.id)?.length ?? 0,
    Leads: (node) => led.get(node.id)?.length ?? 0,
    Coordinated: (node) => node.coordinated.toLocaleString("en"),
  });
  drawTable("shard", shards, {
    Shard: (shard) => shard.id,
    State: stateOf,
    Slots: (shard) => shard.slots.map((range) => range.join("–")).join(", "),
    Replicas: (shard) => shard.replicas.join(", "),
    Leader: (shard) => shard.leader,
  });
}

function draw(survey) {
  cluster = survey.status;
  document.title = `Piecewise ${survey.name}`;
  byId("name").textContent = survey.name;
  byId("updated").textContent = `as of ${new Date(survey.surveyed_at_millis).toLocaleTimeString()}`;
  drawVerdict();
  drawFacts();
  drawProblems();
  drawMap("node", cluster.nodes);
  drawMap("shard", cluster.shards);
  drawTables();
  document.querySelector("main").hidden = false;
}

async function refresh() {
  if (!cluster || !document.hidden) {
    const survey = await fetch("status.json", { signal: AbortSignal.timeout(PATIENCE_MILLIS) })
      .then((response) => response.json())
      .catch(() => null);
    document.querySelector("main").classList.toggle("stale", !survey);
    if (survey) draw(survey);
    else say("unavailable", "This node does not answer. Try another's page.");
  }
  setTimeout(refresh, REFRESH_MILLIS);
}

byId("filter").oninput = drawTables;
refresh();
