// Text from the cluster enters the page only as text nodes and attribute values. The server's
// content security policy makes any assignment of markup throw.
"use strict";

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 8000;
const MIN_CHART_SPAN_MS = 60000;
const MAX_CHART_SPAN_MS = 600000;
const MAX_LABELLED_NODE_COUNT = 30;
const NODES_PER_BLOCK = 40;
const NEARLY_FULL_UTILIZATION = 0.85;
const NODE_SYMBOLS = {
  up: "", down: "×", unresponsive: "?", slow: "S", stalled: "!", full: "F", resyncing: "R",
  draining: "D", unknown: "·", maintenance: "M", faulty: "B",
};
const NODE_LABELS = {
  up: "healthy", full: "nearly full", stalled: "with stalled requests", unknown: "in an unknown state",
  maintenance: "in maintenance", faulty: "with a bad disk",
};

// The key is removed from the address bar, so that a copied link does not carry it.
function readViewKey() {
  const match = location.hash.match(/^#key=([0-9a-f]+)$/);
  if (!match) return;
  sessionStorage.setItem("key", match[1]);
  history.replaceState(null, "", location.pathname);
}

let latestStatus = null;  // The last one that lists the nodes.
let latestStatusTime = null;
let isStatusCurrent = false;
let latestActivity = null;
let selectedNodeId = null;
let activitySamples = [];

const getElement = id => document.getElementById(id);
const NODE_DETAIL_PLACEHOLDER = getElement("node-detail").textContent;

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// Gives `parent` these children by changing only what differs. Replacing its nodes would drop the
// keyboard focus and the selected text.
function updateChildren(parent, ...children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) return parent.append(child);
    if (current.nodeName !== child.nodeName) return current.replaceWith(child);
    if (current.isEqualNode(child)) return;
    if (child instanceof Text) return void (current.data = child.data);
    for (const name of new Set([...current.getAttributeNames(), ...child.getAttributeNames()])) {
      if (!child.hasAttribute(name)) current.removeAttribute(name);
      // The content security policy forbids setting this attribute directly.
      else if (name === "style") current.style.cssText = child.style.cssText;
      else current.setAttribute(name, child.getAttribute(name));
    }
    updateChildren(current, ...child.childNodes);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

const updateText = (id, text) => updateChildren(getElement(id), new Text(text));

const createRow = (...cells) =>
  createElement("tr", "", ...cells.map(cell => createElement("td", "", cell)));

function formatScaled(value, base, units) {
  let index = 0;
  for (; value >= 999.5 && index < units.length - 1; ++index) value /= base;
  return Number(value.toPrecision(3)) + units[index];
}

const formatCount = count => formatScaled(count, 1000, ["", "k", "M", "G"]);
const formatBytes = bytes => bytes === null ? "unknown" :
  formatScaled(bytes, 1024, [" B", " KiB", " MiB", " GiB", " TiB", " PiB"]);
const formatLatency = seconds =>
  seconds ? formatScaled(Number((seconds * 1e6).toPrecision(2)), 1000, [" µs", " ms", " s"]) : "–";
const formatPercent = fraction => `${Math.floor(100 * fraction)}%`;

function formatSeconds(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

const getUtilization = usage => usage.used_bytes / Math.max(usage.capacity_bytes, 1);

// A node that is down for a planned maintenance has not failed.
const getNodeState = node =>
  node.state === "down" && node.is_in_maintenance ? "maintenance" : node.state;
const listFaultyDisks = node => node.disks.filter(disk => ["failed", "stalled"].includes(disk.state));

function renderHealth(health, label = health) {
  getElement("health").className = health;
  updateText("health", label);
  document.title = `Wutong: ${label}`;
}

function renderWarnings(warnings) {
  updateChildren(getElement("warnings"), ...warnings.map(warning => createElement(
    "li", warning.severity, createElement("b", "", warning.code), warning.detail,
    createElement("span", "secondary", `Remedy: ${warning.remedy}`))));
}

// Each segment is a class name and a fraction of the bar.
function renderSummary(id, headline, segments, detail) {
  const bar = createElement("div", "bar");
  for (const [className, fraction] of segments.filter(segment => segment[1] > 0)) {
    bar.appendChild(createElement("div", className)).style.width = `${100 * fraction}%`;
  }
  updateChildren(getElement(id).lastElementChild, createElement("div", "headline", headline), bar,
                 createElement("div", "secondary", detail));
}

function renderSummaries(status) {
  const {nodes, resync} = status;
  const countNodes = (state, among = nodes) =>
    among.filter(node => getNodeState(node) === state).length;
  const controllers = nodes.filter(node => node.is_controller);
  const describeStates = (among, noun) => {
    const [upCount, unknownCount] = [countNodes("up", among), countNodes("unknown", among)];
    return unknownCount === 0 ? `${upCount} of ${among.length}${noun} up`
      : `${unknownCount} of ${among.length}${noun} unknown` + (upCount ? `, ${upCount} up` : "");
  };
  const listControllers = (state, label) => {
    const names = controllers.filter(node => getNodeState(node) === state).map(node => node.name);
    return names.length ? `; ${label}: ${names.join(", ")}` : "";
  };
  renderSummary(
    "nodes", describeStates(nodes, ""),
    [["ok", "up"], ["warning", "unresponsive"], ["critical", "down"],
     ["maintenance", "maintenance"]]
      .map(([className, state]) => [className, countNodes(state) / nodes.length]),
    describeStates(controllers, " controllers") +
      listControllers("down", "down") + listControllers("maintenance", "in maintenance"));

  const utilization = getUtilization(status);
  const diskUtilizations =
    nodes.flatMap(node => node.disks).filter(disk => disk.state !== "failed").map(getUtilization);
  if (status.used_bytes === null) {
    renderSummary("capacity", `${formatBytes(status.capacity_bytes)}, use unknown`, [],
                  "Some disks have not reported");
  } else {
    renderSummary(
      "capacity", `${formatBytes(status.available_bytes)} free`,
      [[utilization > NEARLY_FULL_UTILIZATION ? "warning" : "active", utilization]],
      `${formatBytes(status.used_bytes)} of ${formatBytes(status.capacity_bytes)} used; ` +
        `the fullest disk is at ${formatPercent(Math.max(0, ...diskUtilizations))}`);
  }

  const unavailableCount = status.unavailable_groups.length;
  const healthyCount = status.group_count - status.degraded_group_count - unavailableCount;
  const groupCount = Math.max(status.group_count, 1);
  renderSummary(
    "redundancy", `${formatPercent(healthyCount / groupCount)} with ${status.replica_count} replicas`,
    [["ok", healthyCount / groupCount], ["warning", status.degraded_group_count / groupCount],
     ["critical", unavailableCount / groupCount]],
    `${status.group_count} groups, ${status.degraded_group_count} degraded, ` +
      `${unavailableCount} unavailable`);

  if (resync.replica_count === 0) return renderSummary("resync", "Idle", [], "No copy in progress");
  if (resync.remaining_bytes === 0) {
    return renderSummary("resync", `${resync.replica_count} replicas`, [], "The size is unknown");
  }
  const totalBytes = resync.copied_bytes + resync.remaining_bytes;
  renderSummary(
    "resync", formatPercent(resync.copied_bytes / totalBytes) +
      (resync.remaining_seconds === null ? "" : `, ${formatSeconds(resync.remaining_seconds)} left`),
    [["active", resync.copied_bytes / totalBytes]],
    `${formatBytes(resync.copied_bytes)} of ${formatBytes(totalBytes)} at ` +
      `${formatBytes(resync.bytes_per_second)}/s`);
}

// Returns the most urgent key of NODE_SYMBOLS that applies.
function classifyNode(node, activity) {
  if (!isStatusCurrent) return "unknown";
  if (node.state !== "up") return getNodeState(node);
  if (listFaultyDisks(node).length > 0) return "faulty";
  if (node.slow_cause) return "slow";
  if (activity?.stalled_request_count > 0) return "stalled";
  if (getUtilization(node) > NEARLY_FULL_UTILIZATION) return "full";
  if (node.is_draining) return "draining";
  return node.resync.replica_count > 0 ? "resyncing" : "up";
}

function describeNode(node, activity) {
  if (!isStatusCurrent) return `${node.name} (${node.address}): unknown`;
  return [
    `${node.name} (${node.address}): ${getNodeState(node)}`,
    ...listFaultyDisks(node).map(disk => `disk ${disk.path} ${disk.state}`),
    node.slow_cause && `slow ${node.slow_cause}`,
    node.is_controller && "controller",
    node.is_draining && "draining",
    !node.has_disk ? "no disk"
      : `${formatBytes(node.used_bytes)} of ${formatBytes(node.capacity_bytes)} used` +
        (node.state === "up" || node.used_bytes === null ? "" : " at its last report"),
    node.has_disk && `${node.replica_count} replicas (${node.incomplete_replica_count} incomplete)`,
    activity && `${formatCount(activity.requests_per_second)} requests/s`,
    activity?.stalled_request_count && `${activity.stalled_request_count} stalled for over 5 s`,
  ].filter(Boolean).join(", ");
}

// Returns labels and their nodes: by failure domain if nodes share those, else in blocks by name.
function groupNodes(nodes) {
  const compareText = new Intl.Collator("en", {numeric: true}).compare;
  const sorted = [...nodes].sort((left, right) => compareText(left.name, right.name));
  const domains = new Map();
  for (const node of sorted) {
    if (!domains.has(node.failure_domain)) domains.set(node.failure_domain, []);
    domains.get(node.failure_domain).push(node);
  }
  if (domains.size * 4 <= nodes.length) {
    return [...domains].sort((left, right) => compareText(left[0], right[0]));
  }
  if (nodes.length <= MAX_LABELLED_NODE_COUNT) return [["", sorted]];
  return Array.from({length: Math.ceil(nodes.length / NODES_PER_BLOCK)}, (_, index) => {
    const block = sorted.slice(index * NODES_PER_BLOCK, (index + 1) * NODES_PER_BLOCK);
    return [`from ${block[0].name}`, block];
  });
}

function createScaledCell(fraction) {
  const cell = createElement("span", "node scaled");
  cell.style.setProperty("--level", `${100 * fraction}%`);
  return cell;
}

function renderMap() {
  if (!latestStatus) return;
  const {nodes} = latestStatus;
  const activities = new Map(latestActivity?.nodes.map(activity => [activity.id, activity]));
  const getRate = node => activities.get(node.id)?.requests_per_second ?? 0;
  const maxRate = Math.max(1, ...nodes.map(getRate));
  const scale = {
    disk: {getFraction: getUtilization, maxLabel: "100% used"},
    requests: {getFraction: node => getRate(node) / maxRate, maxLabel: `${formatCount(maxRate)}/s`},
  }[getElement("map-mode").value];
  const filter = getElement("filter").value.toLowerCase();
  const hasLargeCells = nodes.length <= MAX_LABELLED_NODE_COUNT;
  const counts = {};
  const groups = groupNodes(nodes);
  const selectedNode = nodes.find(node => node.id === selectedNodeId);
  updateText("node-detail", selectedNode ? describeNode(selectedNode, activities.get(selectedNode.id))
                                         : NODE_DETAIL_PLACEHOLDER);

  const createCell = node => {
    const activity = activities.get(node.id);
    const kind = classifyNode(node, activity);
    const isScaled = scale && isStatusCurrent && node.state === "up";
    if (!isScaled) counts[kind] = (counts[kind] ?? 0) + 1;
    const cell = isScaled ? createScaledCell(scale.getFraction(node))
                          : createElement("span", `node ${kind}`);
    cell.textContent = !hasLargeCells ? (isScaled ? "" : NODE_SYMBOLS[kind]) : [
      node.name, kind === "up" && activity ? `${formatCount(getRate(node))} requests/s` : kind,
      !node.has_disk ? "no disk"
      : kind === "faulty" ? `disk ${listFaultyDisks(node)[0].state}`
      : !isStatusCurrent || node.state !== "up" || node.used_bytes === null ? "disk use unknown"
      : `disk ${formatPercent(getUtilization(node))} used`].join("\n");
    cell.classList.toggle("controller", node.is_controller);
    cell.classList.toggle("filtered", !node.name.toLowerCase().includes(filter));
    cell.setAttribute("role", "img");
    cell.setAttribute("aria-label", describeNode(node, activity));
    cell.dataset.id = node.id;
    // The map is one tab stop, and the arrow keys move inside it.
    cell.tabIndex = node.id === (selectedNode ?? groups[0][1][0]).id ? 0 : -1;
    return cell;
  };
  getElement("map").className = hasLargeCells ? "large" : "";
  updateChildren(getElement("map"), ...groups.map(([label, members]) => createElement(
    "div", "", createElement("div", "secondary", label),
    createElement("div", "domain-nodes", ...members.map(createCell)))));

  const legend = Object.keys(NODE_SYMBOLS).filter(kind => counts[kind]).map(kind => [
    createElement("span", `node ${kind}`, NODE_SYMBOLS[kind]),
    `${counts[kind]} ${NODE_LABELS[kind] ?? kind}`]);
  if (scale) legend.unshift(["0", ...[0, 0.33, 0.67, 1].map(createScaledCell), scale.maxLabel]);
  legend.push([createElement("span", "node neutral controller"), "controller"]);
  updateChildren(getElement("legend"), ...legend.map(item => createElement("span", "", ...item)));
}

function selectNode({target}) {
  if (!target.dataset.id || Number(target.dataset.id) === selectedNodeId) return;
  selectedNodeId = Number(target.dataset.id);
  renderMap();
}

function applyFilter() {
  const name = getElement("filter").value.toLowerCase();
  selectedNodeId =
    latestStatus?.nodes.find(node => node.name.toLowerCase() === name)?.id ?? selectedNodeId;
  renderMap();
}

function moveFocus(event) {
  const step = {ArrowLeft: -1, ArrowUp: -1, ArrowRight: 1, ArrowDown: 1}[event.key];
  if (!step) return;
  event.preventDefault();
  const cells = [...getElement("map").querySelectorAll(".node")];
  cells[cells.indexOf(event.target) + step]?.focus();
}

// Returns the values of the grid lines, ascending; the first and the last bound the axis.
function chooseTicks(values, {isLogarithmic, base = 1000}) {
  if (isLogarithmic) {
    const exponents = values.length ? values.map(Math.log10) : [-3];
    const lowest = Math.floor(Math.min(...exponents));
    const count = Math.floor(Math.max(...exponents)) - lowest + 2;
    return Array.from({length: count}, (_, index) => 10 ** (lowest + index));
  }
  const highest = Math.max(2, ...values);
  const unit = base ** Math.floor(Math.log(highest) / Math.log(base));
  const decade = unit * 10 ** Math.floor(Math.log10(highest / unit));
  const limit = decade * [1, 2, 3, 4, 6, 8, 10, 20].find(factor => factor * decade >= highest);
  return [0, limit / 2, limit];
}

// Each series is a label and a function from a sample to its value, or to null for a gap.
function renderChart(id, series, options) {
  const section = getElement(id);
  const [left, width, height] = [58, section.clientWidth - 30, 190];
  const endTime = activitySamples.at(-1).time_milliseconds;
  const span = Math.max(endTime - activitySamples[0].time_milliseconds, MIN_CHART_SPAN_MS);
  const values = series.flatMap(([, getValue]) => activitySamples.map(getValue));
  const ticks = chooseTicks(values.filter(value => value !== null), options);
  const transform = options.isLogarithmic ? Math.log : Number;
  const [bottom, top] = [transform(ticks[0]), transform(ticks.at(-1))];
  const getY = value => height - (height - 12) * (transform(value) - bottom) / (top - bottom);
  const getX = time => width - (width - left) * (endTime - time) / span;
  const createLabel = (x, y, anchor, text) =>
    createSvgElement("text", {x, y, "text-anchor": anchor}, text);

  const svg = createSvgElement(
    "svg", {height: height + 16},
    createLabel(width, height + 14, "end",
                latestActivity ? "now" : new Date(endTime).toLocaleTimeString()),
    createLabel(left, height + 14, "start", `${formatSeconds(span / 1000)} earlier`));
  for (const tick of ticks) {
    svg.append(createSvgElement("line", {x1: left, x2: width, y1: getY(tick), y2: getY(tick)}),
               createLabel(left - 6, getY(tick) + 4, "end", options.formatValue(tick)));
  }
  const legend = createElement("div", "series");
  series.forEach(([label, getValue], index) => {
    const className = ["active", "second-series"][index];
    let path = "";
    let previousTime = -Infinity;
    for (const sample of activitySamples.filter(sample => getValue(sample) !== null)) {
      const point = `${getX(sample.time_milliseconds)},${getY(getValue(sample))}`;
      const isGap = sample.time_milliseconds - previousTime > 3 * REFRESH_INTERVAL_MS;
      path += `${isGap ? `M${point}` : ""}L${point}`;
      previousTime = sample.time_milliseconds;
    }
    svg.append(createSvgElement("path", {class: className, d: path}));
    const current = latestActivity ? options.formatValue(getValue(latestActivity)) : "–";
    legend.append(createElement(
      "span", className, `${label} `, createElement("b", "", current + (options.suffix ?? ""))));
  });
  updateChildren(section.lastElementChild, legend, svg);
}

function renderCharts() {
  if (activitySamples.length === 0) return;
  const getRate = name => sample => sample.per_second[name];
  const getLatency = name => sample => sample.operations[getElement("operation").value][name] || null;
  renderChart("request-chart",
              [["requests", getRate("requests")], ["publishes", getRate("publishes")]],
              {formatValue: formatCount});
  renderChart("byte-chart", [["read", getRate("read_bytes")], ["written", getRate("written_bytes")]],
              {formatValue: formatBytes, base: 1024, suffix: "/s"});
  renderChart("latency-chart",
              [["p50", getLatency("p50_seconds")], ["p99", getLatency("p99_seconds")]],
              {formatValue: formatLatency, isLogarithmic: true});
}

// The names run from left to right, and the characters of each name in the direction of their
// script.
function createPathCell(path) {
  const names = path.split("/").flatMap(name => ["/", createElement("bdi", "", name)]).slice(1);
  return createElement("div", "path", createElement("span", "", ...names));
}

// Moving a row would drop its selected text, so rows are added or removed above it until it has
// the index of its directory in `rows`.
function alignSelectedRow(table, rows) {
  const selectedRow = [...table.children].find(row => row.contains(getSelection().anchorNode));
  const index = rows.findIndex(row => row.dataset.inode === selectedRow?.dataset.inode);
  if (index < 0) return;
  while (selectedRow.sectionRowIndex > index) table.firstChild.remove();
  while (selectedRow.sectionRowIndex < index) table.prepend(createRow());
}

function renderTables(activity) {
  const directories = activity?.directories ?? [];
  const rows = directories.map(directory => {
    const row = createRow(createPathCell(directory.path ?? `inode ${directory.inode}`),
                          formatCount(directory.requests_per_second), directory.node_count);
    row.dataset.inode = directory.inode;
    return row;
  });
  alignSelectedRow(getElement("directories"), rows);
  updateChildren(getElement("directories"), ...rows);
  updateText("directory-note",
    !activity ? "No activity report has arrived."
    : directories.length === 0 ? "No directory is in use."
    : directories[0].path === null ? "For names, open the link that “sudo wutong web” prints." : "");

  updateChildren(getElement("operations"), ...Object.entries(activity?.operations ?? {}).map(
    ([name, operation]) => createRow(name, formatCount(operation.per_second),
                                     formatLatency(operation.p50_seconds),
                                     formatLatency(operation.p99_seconds))));
  const rates = activity?.per_second;
  updateText("publish-cost", !rates?.publishes ? "" :
    `All work per publish: ${formatCount(rates.requests / rates.publishes)} requests, ` +
    `${formatCount(rates.calls / rates.publishes)} calls, ` +
    `${formatCount(rates.flushes / rates.publishes)} flushes, ` +
    `${formatLatency(rates.cpu_microseconds / rates.publishes / 1e6)} CPU`);
}

function recordActivity(activity) {
  latestActivity = activity;
  if (!activity || activity.time_milliseconds === activitySamples.at(-1)?.time_milliseconds) return;
  const {time_milliseconds, per_second, operations} = activity;
  activitySamples = activitySamples.filter(sample => sample.time_milliseconds < time_milliseconds &&
    sample.time_milliseconds >= time_milliseconds - MAX_CHART_SPAN_MS);
  activitySamples.push({time_milliseconds, per_second, operations});
  if (getElement("operation").length > 0) return;
  getElement("operation").append(...Object.keys(operations).map(
    name => new Option(name, name, false, name === "close")));
}

// `status` has no nodes while no controller answers.
function renderCluster(status, activity) {
  recordActivity(activity);
  renderWarnings(status.warnings);
  isStatusCurrent = Boolean(status.nodes?.length);
  if (isStatusCurrent) {
    [latestStatus, latestStatusTime] = [status, new Date()];
    renderSummaries(status);
  } else {
    const detail = latestStatusTime ? `No report since ${latestStatusTime.toLocaleTimeString()}`
                                    : "No report yet";
    for (const {id} of document.querySelectorAll(".summary")) renderSummary(id, "Unknown", [], detail);
  }
  renderMap();
  renderTables(activity);
  renderCharts();
}

function renderOverview({node, status, activity}) {
  renderHealth(status.health);
  updateText("source", `as seen from ${node} at ${new Date().toLocaleTimeString()}` +
    (activity ? `; rates from ${activity.nodes.length} nodes` : ""));
  renderCluster(status, activity);
}

async function fetchOverview() {
  readViewKey();
  const key = sessionStorage.getItem("key");
  try {
    const response = await fetch("api/overview", {
      headers: key ? {Authorization: `Bearer ${key}`} : {},
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    return await response.json();
  } catch {
    return null;
  }
}

async function refreshPeriodically() {
  for (;; await new Promise(resolve => setTimeout(resolve, REFRESH_INTERVAL_MS))) {
    if (document.hidden) continue;
    const overview = await fetchOverview();
    if (overview) {
      renderOverview(overview);
    } else {
      renderHealth("neutral", "this node does not answer");
      updateText("source", "");
      renderCluster({warnings: []}, null);
    }
  }
}

getElement("filter").oninput = applyFilter;
getElement("map-mode").onchange = renderMap;
getElement("map").onpointerover = selectNode;
getElement("map").addEventListener("focusin", selectNode);
getElement("map").onkeydown = moveFocus;
getElement("operation").onchange = window.onresize = renderCharts;
refreshPeriodically();
