import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  { files: ["web/static/**", "web/npm/**", "lab/**"], languageOptions: { globals: globals.browser } },
  { files: ["web/test/**"], languageOptions: { globals: { ...globals.node, ...globals.browser } } },
];
