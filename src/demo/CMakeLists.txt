lanternhall_library(lanternhall_demo
  lanternhall_console)

# The page is compiled in, so that the program stays one file.
foreach(type html css js)
  file(READ web/page/page.${type} page_${type})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS web/page/page.${type})
endforeach()
configure_file(web/page_files.cpp.in page_files.cpp @ONLY)
target_sources(lanternhall_demo PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/page_files.cpp)
