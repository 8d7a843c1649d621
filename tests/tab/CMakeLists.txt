lanternhall_test(tab_tests lanternhall_browser)
target_link_libraries(tab_tests PRIVATE lanternhall_endpoint)
lanternhall_test_sources(tab_tests ../endpoint/fake_page.cpp)
