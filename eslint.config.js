import js from "@eslint/js";
import globals from "globals";

// Alert text must never reach a parser.
const HTML_PROPERTIES = ["innerHTML", "outerHTML", "insertAdjacentHTML"].map((property) => ({
  property,
}));
const TIMER_NAMES = ["setTimeout", "setInterval"];
const message = "Use api/clock.js, which tests replace.";

export default [
  { ignores: ["**/target/", "out/"] },
  js.configs.recommended,
  {
    languageOptions: { globals: globals.browser },
    rules: {
      eqeqeq: "error",
      "prefer-const": "error",
      "no-eval": "error",
      "no-restricted-properties": ["error", ...HTML_PROPERTIES],
    },
  },
  {
    files: ["node/src/main/**/*.js"],
    ignores: ["**/api/clock.js", "**/timer-worker.js", "**/service-worker.js"],
    rules: {
      "no-restricted-globals": ["error", ...TIMER_NAMES.map((name) => ({ name, message }))],
      "no-restricted-properties": [
        "error",
        ...HTML_PROPERTIES,
        ...TIMER_NAMES.map((property) => ({ property, message })),
        { object: "Date", property: "now", message },
        { object: "performance", property: "now", message },
        { object: "AbortSignal", property: "timeout", message },
      ],
      "no-restricted-syntax": [
        "error",
        { selector: "NewExpression[callee.name='Date'][arguments.length=0]", message },
      ],
    },
  },
];
