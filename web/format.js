export const whole = (value) => Math.round(value).toLocaleString("en");
export const count = (amount, noun) => `${whole(amount)} ${noun}${amount === 1 ? "" : "s"}`;
export const percent = (share) => `${Math.round(100 * share)}%`;
export const sentence = (text) => text.charAt(0).toUpperCase() + text.slice(1) + (text.endsWith(".") ? "" : ".");

export function number(value, digits = 4) {
  if (!Number.isFinite(value)) return String(value);
  const rounded = Number(value.toPrecision(digits));
  const size = Math.abs(rounded);
  return size === 0 || (size >= 1e-3 && size < 1e6) ? String(rounded) : rounded.toExponential().replace("+", "");
}

export function bytes(amount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const unit = Math.min(Math.floor(Math.log2(Math.max(amount, 1)) / 10), units.length - 1);
  return `${Number((amount / 1024 ** unit).toFixed(1))} ${units[unit]}`;
}

export function duration(seconds) {
  if (seconds > 0 && seconds < 1e-3) return `${number(1e6 * seconds, 3)} µs`;
  if (seconds > 0 && seconds < 0.1) return `${number(1000 * seconds, 2)} ms`;
  if (seconds < 1) return `${Math.round(1000 * seconds)} ms`;
  if (seconds < 60) return `${seconds.toFixed(1)} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ${Math.floor(seconds % 60)} s`;
  return `${Math.floor(seconds / 3600)} h ${Math.floor((seconds / 60) % 60)} min`;
}

export function date(secondsSince1970) {
  const moment = new Date(1000 * secondsSince1970);
  const today = moment.toDateString() === new Date().toDateString();
  return moment.toLocaleString(undefined, { timeStyle: "medium", dateStyle: today ? undefined : "medium" });
}

export function inputsText(run, isShown = () => true) {
  const shown = run.small_inputs.filter(isShown).map(({ name, value }) => `${name}=${value}`);
  const more = run.small_inputs_left_out + run.small_inputs.length - shown.length;
  if (!shown.length && more > 0) return count(more, "input");
  return [...shown, ...(more > 0 ? [`and ${whole(more)} more`] : [])].join(" ");
}

/** Such as "time 2 › newton 0 › cg 118". */
export const position = (path) => path.map(({ loop, iteration }) => `${loop} ${whole(iteration)}`).join(" › ");

/** The cluster makes up a key for a run that has none, and that one says nothing. */
export const chosenKey = ({ key }) => (key ?? "").replace(/^[0-9a-f]{32}\/0$/, "");

/** A run that has made way for others is still `running`, though it has no workers. */
export const shownState = (run) => (run.set_aside ? "waiting" : run.state);

/** Why there is nothing to show of a run's workers. */
export function withoutAttempt({ attempts, state }) {
  if (!attempts) return "The run hasn't started.";
  return state === "running" || state === "queued" ? "The run is between attempts." : "The last attempt left no figures.";
}
