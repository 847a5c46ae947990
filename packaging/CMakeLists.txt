# What `cmake --install` copies, and the Debian package that `cpack` makes of it.
set(documentation_directory share/doc/walshift)

install(FILES walshift@.service walshift-gateway@.service DESTINATION lib/systemd/system)
install(FILES node.toml DESTINATION share/walshift)
install(DIRECTORY monitoring/ DESTINATION share/walshift)
install(FILES ../README.md ../CHANGELOG.md DESTINATION ${documentation_directory})
install(DIRECTORY ../docs ../examples DESTINATION ${documentation_directory}
  PATTERN __pycache__ EXCLUDE)

# The program contains code of every library in the group "build", except those of the tests.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ../packages.txt)
file(STRINGS ../packages.txt build_lines REGEX "^build:")
string(REGEX MATCHALL "[^ ;]+-dev" library_packages "${build_lines}")
list(FILTER library_packages EXCLUDE REGEX "clang-rt|gmock|gtest|rapidcheck")
foreach(package IN LISTS library_packages)
  file(REAL_PATH /usr/share/doc/${package}/copyright notice_path)
  install(FILES ${notice_path} DESTINATION ${documentation_directory}/notices/${package}
    RENAME copyright)
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "Walshift maintainers <maintainers@walshift.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "replicated SQL database with on-demand change capture")
set(CPACK_PACKAGE_DESCRIPTION
  "Walshift speaks PostgreSQL's client and logical replication protocols.")
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
  OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, tzdata")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS postgresql-client)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
include(CPack)
