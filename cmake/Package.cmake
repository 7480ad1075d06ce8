# What is installed. The component `machine` is the .deb, and `wheel` is what setup.py adds to the Python sources.
include(GNUInstallDirs)

install(TARGETS loomsplit COMPONENT machine)
install(FILES deploy/loomsplit.service DESTINATION lib/systemd/system COMPONENT machine)
install(FILES README.md CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR} COMPONENT machine)
install(DIRECTORY docs DESTINATION ${CMAKE_INSTALL_DOCDIR} COMPONENT machine)

function(install_completion shell destination name)
  set(script ${PROJECT_BINARY_DIR}/completion.${shell})
  install(CODE "execute_process(COMMAND \"$<TARGET_FILE:loomsplit>\" completion ${shell} OUTPUT_FILE \"${script}\"
                                COMMAND_ERROR_IS_FATAL ANY)" COMPONENT machine)
  install(FILES ${script} DESTINATION ${CMAKE_INSTALL_DATADIR}/${destination} RENAME ${name} COMPONENT machine)
endfunction()
install_completion(bash bash-completion/completions loomsplit)
install_completion(zsh zsh/vendor-completions _loomsplit)

if(TARGET loomsplit_python)
  install(TARGETS loomsplit DESTINATION loomsplit_native COMPONENT wheel EXCLUDE_FROM_ALL)
  install(TARGETS loomsplit_python DESTINATION loomsplit COMPONENT wheel EXCLUDE_FROM_ALL)
  # The binding carries these libraries' code.
  foreach(library fmt xxhash)
    install(FILES /usr/share/doc/lib${library}-dev/copyright DESTINATION loomsplit/licenses RENAME ${library}.txt
            COMPONENT wheel EXCLUDE_FROM_ALL)
  endforeach()
endif()

set(CPACK_GENERATOR DEB)
set(CPACK_INSTALL_CMAKE_PROJECTS "${PROJECT_BINARY_DIR};loomsplit;machine;/")
set(CPACK_PACKAGE_CONTACT "The Loomsplit developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "runs one looping computation graph across many machines")
set(CPACK_PACKAGE_DESCRIPTION "The command line, and the service for a cluster's coordinators, storage nodes and workers.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
# Only coordinators need it. apt would install a recommended package, and so start its server with no authentication.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server (>= 3.4.21)")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA postinst prerm postrm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${PROJECT_SOURCE_DIR}/deploy/debian/)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
