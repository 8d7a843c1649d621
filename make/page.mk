# The linters of the page's JavaScript.

CHECKS += lint-js
.PHONY: lint-js

# Debian's npm would replace a Node.js that came from elsewhere, which has its own.
node_modules/.package-lock.json: package-lock.json
	@command -v npm >/dev/null || tools/install-packages packages/javascript.txt
	npm ci --ignore-scripts --no-audit --no-fund

lint-js: node_modules/.package-lock.json
	node_modules/.bin/eslint --max-warnings 0 meet/page src/demo/web/page
	for project in tsconfig*.json; do node_modules/.bin/tsc --project $$project || exit 1; done
