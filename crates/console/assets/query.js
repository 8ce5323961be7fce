// The address bar holds all of the page's state, so that every view can be shared.

export const MINUTE_MS = 60_000;

export const state = () => Object.fromEntries(new URLSearchParams(location.search));

export const minuteText = (ms) => `${new Date(ms).toISOString().slice(0, 16)}Z`;

function search(parameters) {
  const present = Object.entries(parameters).filter(([, value]) => value != null);
  return `?${new URLSearchParams(present.flatMap(([name, value]) => [value].flat().map((one) => [name, one])))}`;
}

// A link to the current view with some parameters changed, or removed if null.
export const changed = (changes) => search({ ...state(), ...changes });

// A link to a view that keeps only the time range.
export function linkTo(view, parameters = {}) {
  const { range, from, to } = state();
  return search({ view, range, from, to, ...parameters });
}

export function go(link) {
  history.pushState(null, "", link);
  scrollTo(0, 0);
  dispatchEvent(new PopStateEvent("popstate"));
}

let requests = new AbortController();

// Why the answers for the current view may not be whole.
export const problems = new Set();

// Which taps were missing, and what that leaves open.
export const notes = new Set();

// Drops the requests of a view that is no longer wanted, and gives the signal of the next one.
export function cancelRequests() {
  requests.abort();
  requests = new AbortController();
  problems.clear();
  notes.clear();
  return requests.signal;
}

// The server's refusal of what was asked, in the words of a form. The server itself names the command line's options.
export class Refusal extends Error {
  constructor(text) {
    const capital = (words) => words.charAt(0).toUpperCase() + words.slice(1);
    const labelOf = (name) => document.querySelector(`form [name="${name}"]`)?.closest("label").firstChild.textContent || capital(name);
    const [, value, name, cause = text] = text.match(/^invalid value '(.*)' for '--([\w-]+)[^']*'(.*)/) ?? [];
    // The server takes the peer as a second address, and either as an endpoint if it has a port.
    const field = name && labelOf(!["address", "endpoint"].includes(name) ? name : value === state().address ? "address" : "peer");
    super(name ? `“${value}” does not fit the field ${field}${cause.replace(", in quotes for the shell", "")}`
      : capital(cause.replace(/(?<=^| )--([a-z-]+)/g, (_, option) => `the field ${labelOf(option)}`)));
  }
}

// Without the base, a password in the page's own address would make the browser refuse the request.
export const addressOf = (path, parameters) => new URL(`api/${path}${search(parameters)}`, location.origin + location.pathname);

// Gives an answer without telling the view of its problems and notes.
export async function request(path, parameters, deadline = null) {
  const response = await fetch(addressOf(path, parameters), { signal: deadline ? AbortSignal.any([requests.signal, deadline]) : requests.signal });
  if (!response.ok) throw new (response.status === 400 ? Refusal : Error)(await response.text());
  return response.json();
}

// A view's answers come at different moments, so each can see a gap last longer. The latest note stands for them all.
function addNote(note) {
  const gist = (text) => text.replace(/ and not back by [\d:.TZ-]+Z/g, " and not back");
  const alike = [note, ...notes].filter((own) => gist(own) === gist(note)).sort();
  notes.add(alike.at(-1));
  alike.filter((own) => own !== alike.at(-1)).forEach((own) => notes.delete(own));
}

// A request with a `deadline`, which is a signal, is for one card. Its notes are left to that card.
export async function ask(path, parameters = {}, deadline = null) {
  const answer = await request(path, parameters, deadline);
  answer?.problems?.forEach((problem) => problems.add(problem));
  if (!deadline) answer?.notes?.forEach(addNote);
  return answer;
}

const PATIENCE_MS = 3000;

// Gives `value` once an answer has taken so long that a view should go on without it.
export const patience = (value) => new Promise((resolve) => setTimeout(resolve, PATIENCE_MS, value));

export const objects = ({ columns, rows }) =>
  rows.map((row) => Object.fromEntries(columns.map((name, index) => [name, row[index]])));

export const report = async (kind, parameters) => objects(await ask(`report/${kind}`, parameters));
