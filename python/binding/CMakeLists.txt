# Debian's Python is the one that has the packages in packages.txt.
find_program(Python_EXECUTABLE python3 HINTS /usr/bin)
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 CONFIG REQUIRED)

pybind11_add_module(loomsplit_python NO_EXTRAS client.cpp module.cpp own_fmt.cpp tracer.cpp)

# A process has one library of each name, and the user's environment chooses it. So the module carries those that
# differ, and exports nothing of them. journal/bugs/environment_shadows_libraries.md says why the rest are shared.
find_library(XXHASH_ARCHIVE libxxhash.a REQUIRED)
target_link_libraries(loomsplit_python PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,${XXHASH_ARCHIVE}>"
                      loomsplit_arrays loomsplit_client loomsplit_reference)
string(APPEND CMAKE_CXX_STANDARD_LIBRARIES " -lgcc")  # Its float16 arithmetic, before that of libgcc_s.
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_property(TARGET loomsplit_python PROPERTY LINK_DEPENDS ${exports})
# The archive lacks the variant that chooses its vectors, which gives the same hashes.
target_link_options(loomsplit_python PRIVATE -static-libstdc++ LINKER:--as-needed,--version-script=${exports}
                    LINKER:--defsym=XXH3_128bits_dispatch=XXH3_128bits)
# Modules of one name here share pybind11's state, which would pass exceptions between two C++ libraries.
target_compile_definitions(loomsplit_python PRIVATE PYBIND11_COMPILER_TYPE="_loomsplit")
set_target_properties(loomsplit_python PROPERTIES OUTPUT_NAME _core
                                                  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_SOURCE_DIR}/python/loomsplit)
