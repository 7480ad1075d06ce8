// Arrays' bytes: as numbers, as text, and as NumPy's files.

const VIEWS = { float64: Float64Array, float32: Float32Array, int64: BigInt64Array, int32: Int32Array, bool: Uint8Array };
const NPY_ALIGNMENT = 64;

export const elementsOf = (dtype, buffer) => new VIEWS[dtype](buffer);
export const typeText = ({ dtype, shape }) => (shape.length ? `${dtype}[${shape.join(", ")}]` : dtype);

/** The shortest text that reads back as the same element. */
export function elementText(dtype, value) {
  if (dtype === "bool") return String(Boolean(value));
  if (dtype !== "float32" || !Number.isFinite(value)) return String(value);
  let digits = 1;
  while (Math.fround(value.toPrecision(digits)) !== value) digits++;
  return String(Number(value.toPrecision(digits)));
}

export function npyFile({ dtype, shape }, data) {
  const descr = `<${dtype[0]}${VIEWS[dtype].BYTES_PER_ELEMENT}`;
  const fields = `{'descr': '${descr}', 'fortran_order': False, 'shape': (${shape.map((extent) => `${extent},`).join("")})}`;
  const magic = [0x93, ...new TextEncoder().encode("NUMPY"), 1, 0];
  const before = magic.length + Uint16Array.BYTES_PER_ELEMENT;
  const length = Math.ceil((before + fields.length + 1) / NPY_ALIGNMENT) * NPY_ALIGNMENT - before;
  return new Blob([Uint8Array.from(magic), Uint16Array.of(length), `${fields.padEnd(length - 1)}\n`, data]);
}
