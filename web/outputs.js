// A succeeded run's outputs: their types, the values of small ones, and downloads.

import { ApiError, NO_ANSWER } from "./api.js";
import { arrayText, elementsOf, npyFile, typeText } from "./arrays.js";
import { card, empty, h, table } from "./dom.js";
import { bytes, sentence, whole } from "./format.js";

const MOST_LISTED = 200;
const MOST_SHOWN_ELEMENTS = 6;
const SAVING_MS = 60_000;

function save(name, file) {
  const address = URL.createObjectURL(file);
  h("a", { href: address, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(address), SAVING_MS);
}

/** Gives the data, unless one of its chunks has another hash than was listed. */
async function verified(data, chunks) {
  let at = 0;
  for (const chunk of chunks) {
    const digest = await crypto.subtle.digest("SHA-256", await data.slice(at, (at += chunk.bytes)).arrayBuffer());
    const hex = Array.from(new Uint8Array(digest), (byte) => byte.toString(16).padStart(2, "0")).join("");
    if (hex !== chunk.sha256) throw new ApiError(NO_ANSWER, "the data was damaged on its way");
  }
  return data;
}

export function outputsCard(session, id) {
  const body = h("div", empty("Loading…"));
  const refusal = h("p.refusal", { role: "alert" });
  const element = card("outputs", "Outputs", body, refusal);
  element.hidden = true;
  session.onRecovery(() => (refusal.textContent = ""));

  /** The API counts the chunks of all outputs together, and `first` is this one's first. */
  const dataOf = async ({ first, chunks }) =>
    verified(await session.download(`runs/${id}/outputs/data?first=${first}&count=${chunks.length}`), chunks);

  async function valueOf(output) {
    const size = output.shape.reduce((product, extent) => product * extent, 1);
    if (size > MOST_SHOWN_ELEMENTS) return "";
    return arrayText(output, elementsOf(output.dtype, await (await dataOf(output)).arrayBuffer()));
  }

  function downloadButton(output) {
    const click = async () => {
      button.disabled = true;
      refusal.textContent = "";
      await dataOf(output).then(
        (data) => save(`${output.name}.npy`, npyFile(output, data)),
        (error) => (refusal.textContent = sentence(`the output ${output.name} wasn't downloaded: ${error.message}`)),
      );
      button.disabled = false;
    };
    const button = h("button.small", { click, "aria-label": `Download ${output.name}` }, "Download");
    return button;
  }

  async function read() {
    const { outputs } = await session.get(`runs/${id}/outputs`);
    let first = 0;
    const rows = [];
    for (const listed of outputs.slice(0, MOST_LISTED)) {
      if (listed.file) {
        rows.push([h("strong", listed.name), typeText(listed), listed.file, "", ""]);
        continue;
      }
      const output = { ...listed, first };
      first += output.chunks.length;
      const size = bytes(output.chunks.reduce((sum, chunk) => sum + chunk.bytes, 0));
      rows.push([h("strong", output.name), typeText(output), await valueOf(output), size, downloadButton(output)]);
    }
    const more = outputs.length - rows.length;
    body.replaceChildren(rows.length ? table(["Name", "Type", "Value", "Size", ""], rows) : empty("The graph has none."));
    if (more > 0) body.append(empty(`And ${whole(more)} more, which Python and the command line can fetch.`));
    return false;
  }

  function show() {
    if (element.hidden) session.poll(0, read);
    element.hidden = false;
  }

  return { element, show };
}
