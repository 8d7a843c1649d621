# The browser SDK's package, the linters of the page's JavaScript, and the tests' audit of its accessibility.

CHECKS += lint-js
PROGRAMS += npm-packages sdk
.PHONY: lint-js npm-packages sdk

# Debian's npm would replace a Node.js that came from elsewhere, which has its own.
# Stages that run side by side take turns, since `npm ci` begins by deleting what is there.
npm-packages:
	@command -v npm >/dev/null || tools/install-packages packages/javascript.txt
	@flock package.json sh -c '[ node_modules/.package-lock.json -nt package-lock.json ] || \
		npm ci --ignore-scripts --no-audit --no-fund'

lint-js: npm-packages
	node_modules/.bin/eslint --max-warnings 0 meet/page src/demo/web/page wasm
	for project in tsconfig*.json; do node_modules/.bin/tsc --project $$project || exit 1; done

sdk: page npm-packages
	meet/sdk/pack build-wasm/page $$(sed -n 's/^project(lanternhall VERSION \([0-9.]*\).*/\1/p' CMakeLists.txt) build
