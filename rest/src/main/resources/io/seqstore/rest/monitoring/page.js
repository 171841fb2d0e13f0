// Shared by the pages. Server text enters a page only as text nodes and attribute values.

export const formatNumber = new Intl.NumberFormat("en").format;

/** @param {string} id @returns {HTMLElement} */
export function getElement(id) {
  return document.getElementById(id);
}

/** @param {string} tag @param {object} properties @param {(Node|string)[]} [children] @returns {HTMLElement} */
export function createElement(tag, properties, children = []) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/**
 * Changes only the nodes that differ, so that a refresh keeps the selection and the focus.
 * @param {Node} parent @param {Node[]} children
 */
export function updateChildren(parent, children) {
  const previousChildren = [...parent.childNodes];
  children.forEach((child, index) => {
    const previous = previousChildren[index];
    if (!previous) {
      parent.appendChild(child);
    } else if (previous.cloneNode().isEqualNode(child.cloneNode())) {
      updateChildren(previous, [...child.childNodes]);
    } else {
      previous.replaceWith(child);
    }
  });
  previousChildren.slice(children.length).forEach((previous) => previous.remove());
}

/** @param {string} id @param {string} text */
export function updateText(id, text) {
  updateChildren(getElement(id), text ? [document.createTextNode(text)] : []);
}

/**
 * A double cannot hold every number of a log line, such as a 64-bit trace id or a time in nanoseconds.
 * @param {string} key @param {any} value @param {{source?: string}} [context] @returns {any}
 */
export function keepNumberText(key, value, context) {
  return typeof value === "number" && context && context.source !== String(value) ? JSON.rawJSON(context.source) : value;
}

/**
 * Returns the body of {@link fetchResponse}.
 * @param {string} path @param {number} timeoutMillis @param {object} [body]
 * @param {typeof keepNumberText} [reviver] @returns {Promise<any>}
 */
export async function fetchJson(path, timeoutMillis, body, reviver) {
  return (await fetchResponse(path, timeoutMillis, body, reviver)).result;
}

/**
 * Throws an error that names the cause unless a successful response arrives within `timeoutMillis`.
 * @param {string} path @param {number} timeoutMillis @param {object} [body]
 * @param {typeof keepNumberText} [reviver] @returns {Promise<{result: any, warnings: string[]}>}
 */
export async function fetchResponse(path, timeoutMillis, body, reviver) {
  const options = body ? { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(body) } : {};
  let response;
  let result;
  try {
    response = await fetch(location.origin + path, { ...options, signal: AbortSignal.timeout(timeoutMillis) });
    result = JSON.parse(await response.text(), reviver);
  } catch (error) {
    throw new Error(error.name === "TimeoutError"
      ? `${location.host} did not answer within ${timeoutMillis / 1000} s`
      : `${location.host} is unreachable`);
  }
  if (!response.ok) {
    throw new Error(result.error?.reason ?? `status ${response.status}`);
  }
  return { result, warnings: [...(response.headers.get("Warning") ?? "").matchAll(/"([^"]*)"/g)].map((match) => match[1]) };
}
