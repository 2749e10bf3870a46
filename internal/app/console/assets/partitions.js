import { fetchDocument } from "./api.js";
import {
  createBadge,
  createElement,
  createFields,
  createLegendEntry,
  createNote,
  createPlaceholder,
  createTable,
  getElement,
  handleClicks,
  handleSubmissions,
  showDetails,
  updateContent,
} from "./dom.js";
import { formatCount } from "./format.js";

/** Indexed by the digits of RingMap.states. */
const STATE_LABELS = [
  "all copy holders up",
  "to move or moving",
  "repairing",
  "1 holder down",
  "2 or more down",
  "unavailable or lost",
];
const MIN_CELL_SIZE = 2;
const MAX_CELL_SIZE = 24;
const PREFERRED_HEIGHT = 125;
const MAX_HEIGHT = 440;

/**
 * Gives each partition a cell if the map then fits in MAX_HEIGHT. Otherwise a cell stands for groupSize partitions.
 * @param {number} partitionCount
 * @param {number} width
 */
function computeLayout(partitionCount, width) {
  const preferredSize = Math.floor(Math.sqrt((width * PREFERRED_HEIGHT) / partitionCount));
  const cellSize = Math.min(Math.max(preferredSize, MIN_CELL_SIZE), MAX_CELL_SIZE);
  const columnCount = Math.max(Math.floor(width / cellSize), 1);
  const groupSize = Math.ceil(partitionCount / (columnCount * Math.floor(MAX_HEIGHT / cellSize)));
  return { cellSize, columnCount, groupSize, cellCount: Math.ceil(partitionCount / groupSize) };
}

/** The map of one policy's ring. */
class RingView {
  header = createElement("header", {});
  canvas = createElement("canvas", { role: "img", "aria-label": "Partition map" });
  states = "";
  layout = computeLayout(1, 1);
  selectedIndex = -1;

  /** @param {string} policy */
  constructor(policy) {
    this.policy = policy;
    getElement("rings").append(createElement("div", { class: "ring", id: `ring-${policy}` }, this.header, this.canvas));
    this.canvas.addEventListener("click", (event) => this.selectPartition(this.findPartitionAt(event)));
    this.canvas.addEventListener("mousemove", (event) => {
      const index = this.findPartitionAt(event);
      this.canvas.title = index < 0 ? "" : `${policy}/${index}: ${STATE_LABELS[Number(this.states[index])]}`;
    });
    handleClicks(this.header, (state) => {
      const nextIndex = this.states.indexOf(state, this.selectedIndex + 1);
      this.selectPartition(nextIndex >= 0 ? nextIndex : this.states.indexOf(state));
    });
  }

  /** @param {number} index */
  selectPartition(index) {
    this.selectedIndex = index;
    if (index >= 0) showPartition(`${this.policy}/${index}`);
  }

  /** @param {number} cell */
  findWorstPartition(cell) {
    let worst = cell * this.layout.groupSize;
    const end = Math.min(worst + this.layout.groupSize, this.states.length);
    for (let index = worst + 1; index < end; index++) if (this.states[index] > this.states[worst]) worst = index;
    return worst;
  }

  /** @param {MouseEvent} event */
  findPartitionAt({ offsetX, offsetY }) {
    const { cellSize, columnCount, cellCount } = this.layout;
    const cell = Math.floor(offsetY / cellSize) * columnCount + Math.floor(offsetX / cellSize);
    return cell >= 0 && cell < cellCount ? this.findWorstPartition(cell) : -1;
  }

  /** @param {string} states */
  renderStates(states) {
    this.states = states;
    this.layout = computeLayout(states.length, getElement("rings").clientWidth);
    const counts = STATE_LABELS.map(() => 0);
    for (const state of states) counts[Number(state)]++;
    const legend = counts.map(
      (count, state) =>
        count > 0 &&
        createElement(
          "button",
          { value: state, title: "Show the next partition in this state" },
          ...createLegendEntry(`state-${state}`, STATE_LABELS[state], formatCount(count)),
        ),
    );
    const { groupSize } = this.layout;
    const note = createNote(
      `${formatCount(states.length)} partitions`,
      groupSize > 1 && `, each cell is the worst of ${groupSize}`,
    );
    updateContent(
      this.header,
      createElement("h3", {}, this.policy),
      note,
      createElement("div", { class: "legend" }, ...legend),
    );
    this.drawCells();
  }

  drawCells() {
    const { cellSize, columnCount, cellCount } = this.layout;
    this.canvas.width = columnCount * cellSize;
    this.canvas.height = Math.ceil(cellCount / columnCount) * cellSize;
    const context = /** @type {CanvasRenderingContext2D} */ (this.canvas.getContext("2d"));
    const colors = STATE_LABELS.map(
      (_, state) => getComputedStyle(this.header.querySelector(`.state-${state}`) ?? this.header).backgroundColor,
    );
    const filledSize = cellSize > 4 ? cellSize - 1 : cellSize;
    let previousState = "";
    for (let cell = 0; cell < cellCount; cell++) {
      const state = this.states[this.findWorstPartition(cell)];
      if (state !== previousState) context.fillStyle = colors[Number(state)];
      previousState = state;
      context.fillRect(
        (cell % columnCount) * cellSize,
        Math.floor(cell / columnCount) * cellSize,
        filledSize,
        filledSize,
      );
    }
  }
}

/** @type {Partial<Record<string, RingView>>} */
const viewsByPolicy = {};

/** @param {RingMap[]} rings */
export function renderRings(rings) {
  for (const { policy, states } of rings) (viewsByPolicy[policy] ??= new RingView(policy)).renderStates(states);
}

/** @param {ListPosition | undefined} position */
function describePosition(position) {
  if (!position) return undefined;
  const state = position.down ? "down" : (position.voter_state ?? "active");
  return createElement(
    "span",
    {},
    `${position.node}/${position.device} `,
    state !== "active" && createBadge(state === "recovering" ? "degraded" : "critical", state),
    position.awaited && createBadge("critical", "awaited"),
  );
}

/** @param {PartitionPlacement} placement */
function describePlacement(placement) {
  const { placement_epoch: epoch, current, next = [] } = placement;
  const hasQuorum =
    placement.has_quorum && placement.possible_loss === "none" && ![...current, ...next].some(({ awaited }) => awaited);
  const rows = (next.length > current.length ? next : current).map(({ voter }, index) => [
    index,
    voter ? "yes" : "no",
    describePosition(current.at(index)),
    describePosition(next.at(index)) ?? "–",
  ]);
  return [
    createFields({
      Quorum: hasQuorum ? createBadge("ok", "present") : createBadge("critical", "missing"),
      "Placement epoch": epoch,
      Moving: next.length > 0 ? "yes" : "no",
    }),
    !hasQuorum && createNote(`${placement.quorum}.`),
    createTable(["Position", "Voter", "Device", "After the move"], rows),
  ];
}

/** @param {AffectedPartitions} affected */
export function describeAffectedPartitions({ count, partitions }) {
  if (count === 0) return [createPlaceholder("No partition of this node is affected.")];
  const rows = [...Map.groupBy(partitions, ({ state }) => state)].map(([state, members]) => [
    createElement("span", { class: "legend" }, ...createLegendEntry(`state-${state}`, STATE_LABELS[state], "")),
    createElement(
      "span",
      {},
      ...members.flatMap(({ name }) => [createElement("button", { class: "link", value: name }, name), " "]),
    ),
  ]);
  const heading = `${formatCount(count)} affected ${count === 1 ? "partition" : "partitions"}`;
  return [
    createTable(["State", count > partitions.length ? `${heading}, the worst ${partitions.length}` : heading], rows),
  ];
}

/** @param {string} name */
export function showPartition(name) {
  showDetails(`Partition ${name}`, () => fetchDocument("partition", { name }).then(describePlacement));
}

export function initializePartitions() {
  handleSubmissions("partition-form", ({ name }) => showPartition(name.trim()));
  handleClicks(getElement("details-body"), showPartition);
  const redrawRings = () => Object.values(viewsByPolicy).forEach((view) => view?.renderStates(view.states));
  addEventListener("resize", redrawRings);
  matchMedia("(prefers-color-scheme: dark)").addEventListener("change", redrawRings);
}
