import { fetchDocument } from "./api.js";
import {
  createBadge,
  createCode,
  createElement,
  createNote,
  createPlaceholder,
  createTable,
  getElement,
  handleClicks,
  handleSubmissions,
  loadContent,
} from "./dom.js";
import { showPartition } from "./partitions.js";

/** @type {Record<ObjectLocation["health"], Severity>} */
const SEVERITIES = {
  complete: "ok",
  misplaced: "moving",
  degraded: "degraded",
  unavailable: "critical",
  lost: "critical",
};

/** @param {ObjectLocation} object */
function describeLocation(object) {
  const partition = `${object.policy}/${object.partition}`;
  const rows = object.copies.map((copy) => [
    copy.fragment_index === null ? "replica" : `fragment ${copy.fragment_index}`,
    copy.node,
    copy.device,
    copy.role,
    `${copy.extents} of ${object.extents}`,
    copy.verified ? createBadge("ok", "verified") : createBadge("critical", "corrupt"),
  ]);
  return [
    createElement(
      "header",
      {},
      createBadge(SEVERITIES[object.health], object.health),
      createCode(`${object.bucket}/${object.key}`),
      createElement(
        "button",
        { class: "link", value: partition },
        `partition ${partition}`,
        object.moving && " (moving)",
      ),
    ),
    createNote(
      `Record on ${object.record_nodes.join(", ")}.`,
      object.silent_nodes.length > 0 && ` No answer from ${object.silent_nodes.join(", ")}.`,
    ),
    object.extents > 0
      ? createTable(["Copy", "Node", "Device", "Role", "Extents", "Content"], rows)
      : createPlaceholder("The record references no data."),
  ];
}

export function initializeLocator() {
  handleSubmissions("locate-form", (fields) =>
    loadContent("location", fetchDocument("object", fields).then(describeLocation)),
  );
  handleClicks(getElement("location"), showPartition);
}
