// Builds elements from values. Nothing here parses HTML, so a string is always shown as text.

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`no element has id=${id}`);
  return element;
}

/** @param {Content[]} children */
function convertContent(children) {
  return children
    .filter((child) => child !== false && child !== undefined && child !== "")
    .map((child) => (child instanceof Node ? child : new Text(String(child))));
}

/**
 * @template {Element} T
 * @param {T} element
 * @param {Record<string, string | number>} attributes
 * @param {Content[]} children
 */
export function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...convertContent(children));
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string | number>} attributes
 * @param {Content[]} children
 */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/** @param {Content[]} children */
export const createNote = (...children) => createElement("span", { class: "note" }, ...children);

/** @param {string} text */
export const createPlaceholder = (text) => createElement("p", { class: "empty" }, text);

/** @type {(severity: Severity, text: string) => HTMLElement} */
export const createBadge = (severity, text) => createElement("span", { class: `badge ${severity}` }, text);

/**
 * Shows text that a client may have chosen, with its control and bidirectional characters made visible.
 * @param {string} text
 */
export const createCode = (text) =>
  createElement(
    "code",
    {},
    text.replace(
      /[\p{Cc}\p{Bidi_Control}]/gu,
      (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`,
    ),
  );

/** @type {(className: string, label: string, value: string) => Content[]} */
export const createLegendEntry = (className, label, value) => [
  createElement("span", { class: `swatch ${className}` }),
  label,
  createElement("strong", {}, value),
];

/** @param {Record<string, Content>} valuesByLabel */
export function createFields(valuesByLabel) {
  const fields = Object.entries(valuesByLabel).map(([label, value]) =>
    createElement("div", {}, createNote(label), createElement("strong", {}, value)),
  );
  return createElement("div", { class: "fields" }, ...fields);
}

/**
 * @param {string[]} headings
 * @param {Content[][]} rows
 */
export function createTable(headings, rows) {
  // A narrow screen shows data-label in place of the headings.
  /** @type {(tag: "th" | "td", cells: Content[]) => HTMLElement} */
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell, index) => createElement(tag, { "data-label": headings[index] }, cell)));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", headings)),
    createElement("tbody", {}, ...rows.map((row) => createRow("td", row))),
  );
}

/**
 * Changes only the nodes that differ, which keeps the focus, the selection and a click in progress.
 * Event listeners of children are not carried over: use handleClicks.
 * @param {string | Element} target An element or its ID.
 * @param {Content[]} children
 */
export function updateContent(target, ...children) {
  const parent = typeof target === "string" ? getElement(target) : target;
  const previousNodes = [...parent.childNodes];
  const nodes = convertContent(children);
  nodes.forEach((node, index) => {
    const previous = previousNodes.at(index);
    if (!previous) {
      parent.append(node);
    } else if (previous instanceof Element && node instanceof Element && previous.tagName === node.tagName) {
      if (!previous.isEqualNode(node)) updateElement(previous, node);
    } else if (!previous.isEqualNode(node)) {
      previous.replaceWith(node);
    }
  });
  for (const surplus of previousNodes.slice(nodes.length)) surplus.remove();
}

/** @type {(element: Element, source: Element) => void} */
function updateElement(element, source) {
  for (const name of element.getAttributeNames()) if (!source.hasAttribute(name)) element.removeAttribute(name);
  for (const { name, value } of source.attributes) element.setAttribute(name, value);
  updateContent(element, ...source.childNodes);
}

/**
 * Calls handle with the value of each button that is clicked inside container.
 * @param {Element} container
 * @param {(value: string) => void} handle
 */
export function handleClicks(container, handle) {
  container.addEventListener("click", ({ target }) => {
    const button = target instanceof Element && target.closest("button");
    if (button) handle(button.value);
  });
}

/**
 * @param {string} id
 * @param {(fields: Record<string, string>) => void} handle
 */
export function handleSubmissions(id, handle) {
  const form = /** @type {HTMLFormElement} */ (getElement(id));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    handle(Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value)])));
  });
  return form;
}

/** @param {unknown} error */
export const describeError = (error) => (error instanceof Error ? error.message : String(error));

/** @type {Map<string, unknown>} */
const latestLoads = new Map();

/**
 * Shows the content or its error in an element, unless a later call for the element has superseded this one.
 * @param {string} id
 * @param {Content[] | Promise<Content[]>} content
 * @param {boolean} [isRefresh] Keeps the previous content meanwhile.
 */
export async function loadContent(id, content, isRefresh) {
  latestLoads.set(id, content);
  if (!isRefresh) updateContent(id, createPlaceholder("Loading…"));
  const children = await Promise.resolve(content).catch((error) => [
    createElement("p", { class: "error" }, describeError(error)),
  ]);
  if (latestLoads.get(id) !== content) return;
  latestLoads.delete(id);
  updateContent(id, ...children);
}

/** @param {string} id */
export const openDialog = (id) => /** @type {HTMLDialogElement} */ (getElement(id)).showModal();

/** @type {() => Content[] | Promise<Content[]>} */
let describeDetails = () => [];

/**
 * @param {string} title
 * @param {() => Content[] | Promise<Content[]>} describe Called again by each refreshDetails.
 */
export function showDetails(title, describe) {
  describeDetails = describe;
  updateContent("details-title", title);
  loadContent("details-body", describe());
  openDialog("details");
}

export function refreshDetails() {
  if (getElement("details").hasAttribute("open") && !latestLoads.has("details-body"))
    loadContent("details-body", describeDetails(), true);
}
