// Arrays' bytes: as numbers, as text, and as NumPy's files.

const NPY_ALIGNMENT = 64;

function fromFloat16(bits) {
  const [exponent, fraction] = [(bits >> 10) & 31, (bits & 1023) / 1024];
  const size = exponent === 31 ? (fraction ? NaN : Infinity) : exponent ? (1 + fraction) * 2 ** (exponent - 15) : fraction * 2 ** -14;
  return bits >> 15 ? -size : size;
}

const plain = (View) => (buffer) => new View(buffer);

/** As a number, such as in a plot, each is its magnitude. */
const complex = (View) => (buffer) => {
  const parts = new View(buffer);
  return Array.from({ length: parts.length / 2 }, (_, i) => {
    const [real, imag] = parts.subarray(2 * i, 2 * i + 2);
    return { real, imag, valueOf: () => Math.hypot(real, imag) };
  });
};

/** NumPy's code, how to read it, and for a short float the bits of its fraction. */
const DTYPES = {
  float64: ["f8", plain(Float64Array)],
  float32: ["f4", plain(Float32Array), 23],
  float16: ["f2", (buffer) => Array.from(new Uint16Array(buffer), fromFloat16), 10],
  bfloat16: ["V2", (buffer) => new Float32Array(Uint32Array.from(new Uint16Array(buffer), (bits) => bits << 16).buffer), 7],
  int64: ["i8", plain(BigInt64Array)],
  int32: ["i4", plain(Int32Array)],
  int16: ["i2", plain(Int16Array)],
  int8: ["i1", plain(Int8Array)],
  uint64: ["u8", plain(BigUint64Array)],
  uint32: ["u4", plain(Uint32Array)],
  uint16: ["u2", plain(Uint16Array)],
  uint8: ["u1", plain(Uint8Array)],
  bool: ["b1", plain(Uint8Array)],
  complex128: ["c16", complex(Float64Array)],
  complex64: ["c8", complex(Float32Array), 23],
};

export const elementsOf = (dtype, buffer) => DTYPES[dtype][1](buffer);
export const typeText = ({ dtype, shape }) => (shape.length ? `${dtype}[${shape.join(", ")}]` : dtype);

/** A short text that reads back as the same element. */
export function elementText(dtype, value) {
  if (dtype === "bool") return String(Boolean(value));
  if (typeof value === "object") return `${elementText(dtype, value.real)}+${elementText(dtype, value.imag)}j`.replace("+-", "-");
  if (Object.is(value, -0)) return "-0";
  const fractionBits = DTYPES[dtype][2];
  if (!fractionBits || !value || !Number.isFinite(value)) return String(value);
  // Just below a power of two, the neighbours are twice as near.
  const halfStep = 2 ** (Math.ceil(Math.log2(Math.abs(value))) - fractionBits - 2);
  let digits = 1;
  while (Math.abs(value.toPrecision(digits) - value) >= halfStep) digits++;
  return String(Number(value.toPrecision(digits)));
}

/** In brackets for each axis. */
export function arrayText({ dtype, shape: [rows, ...inner] }, elements) {
  if (rows === undefined) return elementText(dtype, elements[0]);
  const size = elements.length / rows;
  const row = (_, index) => arrayText({ dtype, shape: inner }, elements.slice(index * size, (index + 1) * size));
  return `[${Array.from({ length: elements.length && rows }, row).join(", ")}]`;
}

export function npyFile({ dtype, shape }, data) {
  const descr = `<${DTYPES[dtype][0]}`;
  const fields = `{'descr': '${descr}', 'fortran_order': False, 'shape': (${shape.map((extent) => `${extent},`).join("")})}`;
  const magic = [0x93, ...new TextEncoder().encode("NUMPY"), 1, 0];
  const before = magic.length + Uint16Array.BYTES_PER_ELEMENT;
  const length = Math.ceil((before + fields.length + 1) / NPY_ALIGNMENT) * NPY_ALIGNMENT - before;
  return new Blob([Uint8Array.from(magic), Uint16Array.of(length), `${fields.padEnd(length - 1)}\n`, data]);
}
