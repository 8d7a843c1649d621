import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  {
    languageOptions: { globals: { ...globals.browser, ...globals.worker } }, // tsc knows which is where
    rules: {
      eqeqeq: "error",
      "no-var": "error",
      "prefer-const": "error",
      "no-eval": "error",
      "no-implied-eval": "error",
      "no-new-func": "error",
      // Names and chat stay text.
      "no-restricted-properties": ["error",
        ...["innerHTML", "outerHTML", "insertAdjacentHTML"].map((property) => ({ property }))],
    },
  },
  {
    // The page is built on the SDK as any application is.
    files: ["meet/page/*.js", "meet/page/{program,recording}/*.js"],
    rules: { "no-restricted-imports": ["error", { patterns: [{ regex: "/(media|peer)/|/client/(?!index\\.js)" }] }] },
  },
  {
    files: ["meet/page/client/*.js"],
    rules: { "no-restricted-imports": ["error", { patterns: [{ regex: "^\\.\\./(?!media/|peer/)" }] }] },
  },
];
