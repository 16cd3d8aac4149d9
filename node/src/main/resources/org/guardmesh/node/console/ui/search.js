/** Letters that Unicode does not decompose into a base letter and a mark. */
const LETTER_FOLDS = new Map(
  Object.entries({ ø: "o", ł: "l", đ: "d", ı: "i", ß: "ss", æ: "ae", œ: "oe" }),
);

/** A symbol, or a word with those that hyphens or underscores join to it. */
const WORD = /\p{So}|[\p{L}\p{N}]+(?:[\p{Pd}_][\p{L}\p{N}]+)*/gu;
/** A normalized word that belongs to the one before it: a number, or a single cased letter. */
const DESIGNATOR = /^(?:\p{N}|\p{Ll}$)/u;
/** The ends of a term that must be word boundaries: at a number, a designator or a compound's start. */
const TERM_BOUNDARY = /^(?=\p{N}|\p{Ll} |\p{L}+ \p{L}{2})|(?<=\p{N}| \p{Ll})$/gu;

/**
 * Returns a predicate for records whose fields contain every term of `query`, whatever the case,
 * accents and punctuation. A term is a symbol, a hyphenated compound, or a word or part of one, with
 * the whole numbers and single letters that follow it: `gate 4` finds "Gate-4", but not "gate 14"
 * or guard-4 at another gate, and `gate a` does not find "Gate B".
 * @param {string} query
 * @returns {((searchText: string) => boolean) | undefined} takes {@link createSearchText}'s result;
 *   undefined for an empty query
 */
export function createMatcher(query) {
  /** @type {string[]} */
  const terms = [];
  for (const word of foldText(query).match(WORD)?.map(normalizeText) ?? []) {
    terms.push(terms.length > 0 && DESIGNATOR.test(word) ? `${terms.pop()} ${word}` : word);
  }
  if (terms.length === 0) return undefined;
  const substrings = terms.map((term) => term.replace(TERM_BOUNDARY, " "));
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
 * Returns the symbols and the runs of letters and of digits, folded and separated by one space.
 * @param {string} text
 */
function normalizeText(text) {
  return (
    foldText(text)
      .match(/\p{L}+|\p{N}+|\p{So}/gu)
      ?.join(" ") ?? ""
  );
}

/**
 * Removes case, accents and apostrophes.
 * @param {string} text
 */
function foldText(text) {
  return text
    .toLowerCase()
    .normalize("NFKD")
    .replace(/[\p{M}'’]/gu, "")
    .replace(/\P{ASCII}/gu, (letter) => LETTER_FOLDS.get(letter) ?? letter);
}
