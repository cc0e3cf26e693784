pkg_check_modules(libbpf REQUIRED IMPORTED_TARGET GLOBAL libbpf)
find_program(BPF_COMPILER clang REQUIRED)
find_program(BPF_TOOL bpftool REQUIRED)

# Compiles NAME.bpf.c to bpf/NAME.bpf.o in the build folder. Whatever links the target NAME_bpf can include
# <NAME.skel.h>, which holds the object and libbpf's skeleton for it, `struct NAME_bpf`.
function(add_bpf source)
  get_filename_component(name ${source} NAME_WE)
  set(folder ${CMAKE_BINARY_DIR}/bpf)
  set(made ${folder}/${name})
  file(MAKE_DIRECTORY ${folder})
  add_custom_command(OUTPUT ${made}.bpf.o ${made}.skel.h DEPENDS ${source} DEPFILE ${made}.d
    COMMAND ${BPF_COMPILER} -target bpf -mcpu=v3 -O2 -g -Wall -ffile-prefix-map=${PROJECT_SOURCE_DIR}=.
            -I${PROJECT_SOURCE_DIR}/src -I/usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -MD -MF ${made}.d -MT ${made}.bpf.o
            -c ${CMAKE_CURRENT_SOURCE_DIR}/${source} -o ${made}.full.o
    # This drops DWARF, and keeps the types that the kernel needs.
    COMMAND ${BPF_TOOL} gen object ${made}.bpf.o ${made}.full.o
    # clang-tidy does not know that libbpf frees what the skeleton allocates.
    COMMAND echo "// NOLINTBEGIN" > ${made}.skel.h
    COMMAND ${BPF_TOOL} gen skeleton ${made}.bpf.o name ${name}_bpf >> ${made}.skel.h
    COMMAND echo "// NOLINTEND" >> ${made}.skel.h)
  add_library(${name}_bpf INTERFACE ${made}.skel.h)
  target_include_directories(${name}_bpf SYSTEM INTERFACE ${folder})
  target_link_libraries(${name}_bpf INTERFACE PkgConfig::libbpf)
  # Never built: it gives editors and clang-tidy a C command for the file.
  add_library(${name}_bpf_for_tools OBJECT EXCLUDE_FROM_ALL ${source})
  target_compile_options(${name}_bpf_for_tools PRIVATE --target=bpf -I/usr/include/${CMAKE_LIBRARY_ARCHITECTURE})
endfunction()
