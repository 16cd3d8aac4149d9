/** Letters that Unicode does not decompose into a base letter and a mark. */
const LETTER_FOLDS = new Map(
  Object.entries({ ø: "o", ł: "l", đ: "d", ı: "i", ß: "ss", æ: "ae", œ: "oe" }),
);

/**
 * Returns a predicate for records whose fields contain every term of `query`, whatever the case,
 * accents and punctuation. A term is a word or part of one, with the whole numbers that follow it:
 * `gate 4` finds "Gate-4", but not "gate 14" or guard-4 at another gate.
 * @param {string} query
 * @returns {((searchText: string) => boolean) | undefined} takes {@link createSearchText}'s result;
 *   undefined for an empty query
 */
export function createMatcher(query) {
  const terms = normalizeText(query).match(/[\p{L}\p{N}]+( \p{N}+)*/gu);
  if (!terms) return undefined;
  const substrings = terms.map((term) => term.replace(/^(?=\p{N})|(?<=\p{N})$/gu, " "));
  return (searchText) => substrings.every((substring) => searchText.includes(substring));
}

/**
 * Joins the fields of a record so that no term matches across two of them.
 * @param {string[]} fields
 */
export function createSearchText(...fields) {
  return fields.map((field) => ` ${normalizeText(field)} `).join("\n");
}

/**
 * Returns the runs of letters and of digits, folded and separated by one space.
 * @param {string} text
 */
function normalizeText(text) {
  const folded = text
    .toLowerCase()
    .normalize("NFKD")
    .replace(/[\p{M}'’]/gu, "")
    .replace(/\P{ASCII}/gu, (letter) => LETTER_FOLDS.get(letter) ?? letter);
  return folded.match(/\p{L}+|\p{N}+/gu)?.join(" ") ?? "";
}
