# Writes the header OUTPUT, which holds VERSION and a hash of the files in SOURCES.
foreach(source IN LISTS SOURCES)
  file(SHA256 ${source} hash)
  string(APPEND hashes ${hash})
endforeach()
string(SHA256 hash "${hashes}")
string(SUBSTRING ${hash} 0 16 hash)
file(WRITE ${OUTPUT} "constexpr char kVersionAndSourceHash[] = \"${VERSION}+${hash}\";\n")
