// `make page` replaces this file with all that it imports, since seventy requests take two seconds on a distant line.
// A module that finds a file by its own address goes through "../", which leads to the same place from here.

// The modules themselves are then other instances, so whoever debugs or tests the page takes these.
export * from "../page.js";
export * from "../backend.js";
export * from "../media/media.js";
export * from "../requests.js";
